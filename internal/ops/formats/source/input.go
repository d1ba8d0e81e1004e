package source

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
)

// An Input is a file or a pipe that can be read from its start again: for any number of looks, and then for good.
type Input struct {
	Path string

	held  *os.File // standard input or a named pipe; a file is opened anew each time
	start int64    // of standard input that is a file
	seen  *spool   // what a look has taken from a pipe
	feed  *feed
	pipe  io.Reader // what comes after that
}

// A reading says what becomes of the bytes that it takes from a pipe.
type reading int

const (
	glance  reading = iota // they stay in memory
	look                   // they go to a spool
	forGood                // they are gone
)

// Glance is Look for a caller that needs only the header.
func (in *Input) Glance(o Options) (*File, error) { return in.open(o, glance) }

// Look opens the input for a reading that Open can repeat.
func (in *Input) Look(o Options) (*File, error) { return in.open(o, look) }

// Open tells the input's format and compression from its content, and reads its header.
func (in *Input) Open(o Options) (*File, error) { return in.open(o, forGood) }

func (in *Input) open(o Options, how reading) (_ *File, err error) {
	f := &File{}
	defer func() {
		if err != nil {
			f.Close()
			err = fmt.Errorf("%s: %w", in.Path, err)
		}
	}()
	if f.inPath, err = o.allFolders(in.Path); err != nil {
		return nil, err
	}
	raw, err := in.rewind(f, how, o.Encoding)
	if err != nil {
		return nil, err
	}
	f.folders = withValues(f.inPath)
	if o.Type != "" && !hasFolder(f.folders, Type) {
		f.folders = append(f.folders, Folder{Column{Name: "type", Role: Type, Form: String}, o.Type})
	}
	o.Folders = f.folders
	if f.rows, err = f.detect(raw, o); err != nil {
		return nil, err
	}
	return f, f.checkOptions(o, o.tableOf(f.inPath))
}

// rewind returns the input's bytes from their start, and gives f what it must close.
func (in *Input) rewind(f *File, how reading, encoding string) (io.Reader, error) {
	switch {
	case in.pipe != nil:
		return in.rewindPipe(f, how)
	case in.held != nil:
		_, err := in.held.Seek(in.start, io.SeekStart)
		return in.held, err
	}
	file := os.Stdin
	var err error
	if in.Path != Stdin {
		if file, err = os.Open(in.Path); err != nil {
			return nil, errors.Unwrap(err) // the caller adds the path
		}
	}
	info, err := file.Stat()
	switch {
	case err == nil && !info.Mode().IsRegular():
		in.held, in.feed = file, newFeed(file, encoding)
		in.pipe = in.feed
		return in.rewindPipe(f, how)
	case err == nil && how != forGood && in.Path == Stdin:
		in.held = file
		in.start, err = file.Seek(0, io.SeekCurrent)
	case in.Path != Stdin:
		f.closers = append(f.closers, file)
	}
	return file, err
}

func (in *Input) rewindPipe(f *File, how reading) (_ io.Reader, err error) {
	if in.seen == nil && how == look {
		if in.seen, err = newSpool(); err != nil {
			return nil, err
		}
	}
	f.feed = in.feed
	rest := in.pipe
	switch how {
	case glance:
		taken := new(bytes.Buffer)
		rest, in.pipe = io.TeeReader(rest, taken), io.MultiReader(taken, rest)
	case look:
		rest = io.TeeReader(rest, in.seen)
	case forGood:
		f.closers = append(f.closers, in.held)
	}
	if in.seen == nil {
		return rest, nil
	} else if how == forGood {
		f.closers = append(f.closers, in.seen.file)
	}
	return io.MultiReader(in.seen.reader(), rest), in.seen.failure
}

// A spool keeps bytes in a temporary file without a name. They may be raw identifiers, so they are encrypted under a key
// that only this process has.
type spool struct {
	file    *os.File
	key     cipher.Block
	writing cipher.Stream
	size    int64
	failure error // of a write, whose bytes the pipe no longer has
}

func newSpool() (*spool, error) {
	secret := make([]byte, 32)
	_, _ = rand.Read(secret)        // it never fails
	key, _ := aes.NewCipher(secret) // nor does this, with a key of that size
	file, err := os.CreateTemp("", "velocity-import-")
	if err != nil {
		return nil, spoolError(err)
	}
	s := &spool{file: file, key: key}
	s.writing = s.stream()
	return s, os.Remove(file.Name())
}

func spoolError(err error) error {
	return fmt.Errorf("a pipe waits in $TMPDIR while its amounts, totals or checksum are checked: %w", err)
}

func (s *spool) stream() cipher.Stream { return cipher.NewCTR(s.key, make([]byte, aes.BlockSize)) }

func (s *spool) Write(p []byte) (int, error) {
	n, err := cipher.StreamWriter{S: s.writing, W: s.file}.Write(p)
	if s.size += int64(n); err != nil {
		s.failure = spoolError(err)
	}
	return n, s.failure
}

func (s *spool) reader() io.Reader {
	return cipher.StreamReader{S: s.stream(), R: io.NewSectionReader(s.file, 0, s.size)}
}
