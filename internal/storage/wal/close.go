package wal

import (
	"errors"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

type closing struct {
	waiting []func(error)
	healthy bool // no error had stopped the log

	begun, ended bool // the closing of the files
}

// Close syncs what has been appended, unless the log has failed, and stops it.
// It calls done on the loop once the folder and the witness are free for another Log.
func (l *Log) Close(done func(error)) {
	if l.closing == nil {
		l.closing = &closing{healthy: l.err == nil}
		l.folder.abandoned.Store(true)
		// An empty group proves that the one before it was whole, so damage there won't pass for a torn tail.
		l.groupWanted = true
		l.wake()
	}
	if l.closing.ended {
		l.cfg.Host.After(0, func() { done(nil) })
	} else {
		l.closing.waiting = append(l.closing.waiting, done)
	}
}

// finishClosing follows the last write.
func (l *Log) finishClosing() {
	c := l.closing
	if l.preparing || c.begun {
		return
	}
	c.begun = true
	l.writer.Close()
	var err error
	if c.healthy {
		err = l.err
	}
	handles := l.files.takeHandles()
	l.cfg.Host.Go(host.Urgent, func() {
		err := errors.Join(err, closeAll(handles))
		l.cfg.Host.After(0, func() {
			c.ended = true
			for _, done := range c.waiting {
				done(err)
			}
		})
	})
}

func closeAll(handles []vfs.File) (err error) {
	for _, handle := range handles {
		err = errors.Join(err, handle.Close())
	}
	return err
}
