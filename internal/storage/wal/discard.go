package wal

import (
	"cmp"
	"fmt"
)

// Unopened returns a log that is stopped and closed, to stand for one that Open has failed on.
func Unopened(cfg Config, err error) *Log {
	return &Log{cfg: cfg, err: err, filling: &group{}, other: &group{}, files: fileSet{active: &file{}}, closing: &closing{ended: true}}
}

// Discard removes the files of a log that isn't open. It first adds an empty one, whose number tells Open that they are missing.
func Discard(cfg Config) error {
	d := newFolder(cfg)
	files, err := d.list()
	if err != nil {
		return fmt.Errorf("discard write-ahead log: %w", err)
	}
	next, err := d.create(min(firstFileSize, cfg.fileSize()))
	if err == nil {
		err = next.handle.Close()
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = d.remove(files[i])
	}
	if err = cmp.Or(err, d.fs.SyncDir(d.dir)); err != nil {
		return fmt.Errorf("discard write-ahead log: %w", err)
	}
	return nil
}
