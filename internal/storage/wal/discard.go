package wal

import "errors"

// Unopened returns a log that is stopped and closed, to stand for one that Open has failed on.
func Unopened(cfg Config, err error) *Log {
	return &Log{cfg: cfg, err: err, filling: &group{}, other: &group{}, files: fileSet{active: &file{}}, closing: &closing{ended: true}}
}

// Discard removes the files of a log that isn't open. It first adds an empty one, whose number tells Open that they are missing.
func Discard(cfg Config) error {
	d := newFolder(cfg)
	files, err := d.list()
	if err != nil {
		return err
	}
	next, err := d.create(min(firstFileSize, cfg.fileSize()))
	if err != nil {
		return err
	}
	if err := next.handle.Close(); err != nil {
		return err
	}
	for i, f := range files {
		if err := d.remove(f); err != nil && i == 0 { // nothing is missing, and each attempt would leave another file
			return errors.Join(err, d.discard(next))
		} else if err != nil {
			return err
		}
	}
	return d.fs.SyncDir(d.dir)
}
