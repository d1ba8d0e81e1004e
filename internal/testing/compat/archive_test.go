package compat

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"path"
	"strings"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
)

// pack returns a disk's files as a .tar.gz.
func pack(disk *simfs.FS) ([]byte, error) {
	var packed bytes.Buffer
	compressed := gzip.NewWriter(&packed)
	archive := tar.NewWriter(compressed)
	for _, name := range disk.Files("/") {
		err := vfs.With(disk, name, func(f vfs.File) error {
			data, err := vfs.ReadAll(f)
			if err != nil {
				return err
			}
			header := &tar.Header{Name: strings.TrimPrefix(name, "/"), Mode: 0o600, Size: int64(len(data))}
			if err := archive.WriteHeader(header); err != nil {
				return err
			}
			_, err = archive.Write(data)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	err := errors.Join(archive.Close(), compressed.Close())
	return packed.Bytes(), err
}

// unpack returns a new disk with the files of a .tar.gz.
func unpack(packed []byte) (*simfs.FS, error) {
	compressed, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	disk, archive := simfs.New(1), tar.NewReader(compressed)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return disk, nil
		} else if err != nil {
			return nil, err
		}
		name := "/" + header.Name
		if err := disk.MkdirAll(path.Dir(name)); err != nil {
			return nil, err
		}
		err = vfs.Publish(disk, name, func(f vfs.File) error {
			_, err := io.Copy(io.NewOffsetWriter(f, 0), archive)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
}
