package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
)

// A whole file is: magic and version (4) | contents | CRC-32C of all before (4).
const (
	wholeMagic   = "VLF\x01"
	checksumSize = 4
)

// TempSuffix ends the name of a file that is still being written. A crash may leave one behind.
const TempSuffix = ".tmp"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends the CRC-32C sum with data. Start from 0.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// Damaged returns an error that wraps ErrDamaged and names the file.
func Damaged(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, path, fmt.Sprintf(format, args...))
}

// WriteAtomic durably replaces a small file. After a crash, ReadChecked gives the old contents or the new.
func WriteAtomic(fs FS, path string, data []byte) error {
	framed := append([]byte(wholeMagic), data...)
	framed = binary.LittleEndian.AppendUint32(framed, Checksum(0, framed))
	return Publish(fs, path, func(f File) error {
		_, err := f.WriteAt(framed, 0)
		return err
	})
}

// Publish has write fill a temporary file, then durably puts that file at path.
func Publish(fs FS, path string, write func(File) error) error {
	temp := path + TempSuffix
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.Remove(temp))
	}
	if err := fs.Rename(temp, path); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(path))
}

// ReadChecked reads what WriteAtomic wrote. A missing file gives fs.ErrNotExist, and a bad one ErrDamaged.
func ReadChecked(fs FS, path string) ([]byte, error) {
	var framed []byte
	err := With(fs, path, func(f File) (err error) {
		framed, err = ReadAll(f)
		return err
	})
	if err != nil {
		return nil, err
	}
	end := len(framed) - checksumSize
	if end < len(wholeMagic) || binary.LittleEndian.Uint32(framed[end:]) != Checksum(0, framed[:end]) {
		return nil, Damaged(path, "wrong checksum")
	}
	if string(framed[:len(wholeMagic)]) != wholeMagic {
		return nil, fmt.Errorf("%s: unknown file format %q", path, framed[:len(wholeMagic)])
	}
	return framed[len(wholeMagic):end], nil
}

// With opens a file for the length of one call.
func With(fs FS, path string, use func(File) error) error {
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err := use(f); err != nil {
		_ = f.Close() // the first error is the one that matters, and callers may compare it
		return err
	}
	return f.Close()
}

// ReadAll returns a file's contents.
func ReadAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}
