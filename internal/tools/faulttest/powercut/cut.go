package powercut

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
)

// Stall keeps a running node's syncs from ending until the Cut, which then has more to lose.
func Stall(dir string) error { return os.WriteFile(dir+stallSuffix, nil, 0o600) }

// Cut leaves a killed node's folder as a loss of power might have.
func Cut(dir string, seed uint64) error {
	trace, err := os.Open(dir + traceSuffix)
	if err != nil {
		return err
	}
	defer trace.Close()
	p := player{simfs.New(seed), map[int]vfs.File{}}
	for calls := gob.NewDecoder(bufio.NewReader(trace)); ; {
		var c call
		if err := calls.Decode(&c); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break // a call that is only half there never returned
		} else if err != nil {
			return err
		}
		if err := p.play(c); err != nil {
			return fmt.Errorf("playing %s: %w", trace.Name(), err)
		}
	}
	p.disk.Crash()
	return errors.Join(os.RemoveAll(dir+stallSuffix), os.RemoveAll(dir), p.copyOut(dir))
}

type player struct {
	disk  *simfs.FS
	files map[int]vfs.File
}

func (p player) play(c call) (err error) {
	switch c.Action {
	case create:
		p.files[c.File], err = p.disk.Create(c.Path)
	case open:
		p.files[c.File], err = p.disk.Open(c.Path)
	case write:
		_, err = p.files[c.File].WriteAt(append(c.Data, make([]byte, c.Zeros)...), c.Offset)
	case truncate:
		err = p.files[c.File].Truncate(c.Offset)
	case syncFile:
		err = p.files[c.File].Sync()
	case remove:
		err = p.disk.RemoveAll(c.Path)
	case rename:
		err = p.disk.Rename(c.Path, c.To)
	case makeFolder:
		err = p.disk.MkdirAll(c.Path)
	case syncFolder:
		_ = p.disk.SyncDir(c.Path) // fails only if the folder went while it was being synced
	}
	return err
}

// copyOut writes a file or a folder of the simulated disk to the real one.
func (p player) copyOut(path string) error {
	names, notAFolder := p.disk.List(path)
	if notAFolder != nil {
		return vfs.With(p.disk, path, func(f vfs.File) error {
			data, err := vfs.ReadAll(f)
			return errors.Join(err, os.WriteFile(path, data, 0o600))
		})
	}
	err := os.Mkdir(path, 0o700)
	for _, name := range names {
		err = errors.Join(err, p.copyOut(filepath.Join(path, name)))
	}
	return err
}
