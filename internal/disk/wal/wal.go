// Package wal is a node's write-ahead log: records from many callers are made durable in groups, one write a group.
//
// Files are written in full before use and reused after, so that a group's sync changes no file system metadata.
// A position counts the record bytes before it, over the log's whole life. docs/formats/wal.md has the layout.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/velocity/internal/disk/frame"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
)

// DefaultFileSize is what a zero Config.FileSize stands for.
const DefaultFileSize = 32 << 20

var (
	// ErrClosed is given to the records that Close found unsynced, and to later ones.
	ErrClosed = errors.New("write-ahead log is closed")
	// ErrBacklog stops a log whose caller let a gibibyte wait for the disk.
	ErrBacklog = errors.New("write-ahead log has more than 1 GiB waiting")
)

// A Config says where a log lives and what runs it.
type Config struct {
	FS   vfs.FS
	Dir  string // used by nothing else
	Host host.Host
	// FileSize is the size that files grow to under load. They start at 256 KiB at most.
	FileSize int64
	// Synced, if set, is told the durable end after each sync, before the records' callbacks run.
	Synced func(pos uint64)
}

// A Log is safe for concurrent use.
type Log struct {
	cfg Config

	// Close takes these two to wait for disk work that is under way. Each comes before mu.
	writeMu  sync.Mutex // held while a group is written
	folderMu sync.Mutex // held while a file is renamed or removed

	mu       sync.Mutex
	err      error
	end      uint64
	released uint64
	filling  *group   // takes new records
	writing  *group   // nil unless a write is under way
	finished []*group // written or failed, and not yet reported; oldest first
	unused   []*group
	files    fileSet

	// Each is set while the job of that name is scheduled or running.
	flushing, reporting, preparing bool
}

// Open calls replay with every readable record that wasn't released, in order, and returns the log ready for more.
// The records are durable, and replay may keep them.
func Open(cfg Config, replay func(record []byte)) (*Log, Recovery, error) {
	cfg.FileSize = int64(frame.Padded(int(cmp.Or(cfg.FileSize, DefaultFileSize))))
	l := &Log{cfg: cfg, filling: newGroup()}
	found, err := l.recover(replay)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("open write-ahead log: %w", err)
	}
	return l, found, nil
}

// Append copies a record into the log, and doesn't block. done, which may be nil, runs in a job once the record is
// durable or never will be. Callbacks run one at a time, in the order of their records.
// An empty record is not replayed, so it serves to wait for the records before it.
func (l *Log) Append(record []byte, done func(error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.filling.buf)+len(record) > maxGroupSize {
		l.failLocked(ErrBacklog)
	}
	if l.err == nil {
		if l.filling.bytes == 0 {
			l.filling.since = l.cfg.Host.Now()
		}
		l.filling.add(record)
		l.end += uint64(len(record))
	}
	if done != nil {
		l.filling.callbacks = append(l.filling.callbacks, done)
	}
	l.wakeFlusherLocked()
}

// End returns the position after the last record appended, synced or not.
func (l *Log) End() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// Release lets the records before pos go, and doesn't block. The next group, or Close, makes that durable.
func (l *Log) Release(pos uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.released = max(l.released, min(pos, l.end))
	if l.err == nil && l.files.freedBy(l.released) {
		l.wakeFlusherLocked()
	}
}

// Backlog returns the record bytes that are not yet synced, and how long the oldest has waited.
func (l *Log) Backlog() (bytes int, oldest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range [...]*group{l.filling, l.writing} {
		if g != nil && g.bytes > 0 {
			bytes, oldest = bytes+g.bytes, l.cfg.Host.Now()-g.since
		}
	}
	return bytes, oldest
}

// Size returns the bytes of all files, spare ones included.
func (l *Log) Size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files.size()
}

// Err returns what stopped the log, or nil. A stopped log stays stopped.
func (l *Log) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// Close waits for a write that is under way, and stops the log. Records that no write has taken yet get ErrClosed.
func (l *Log) Close() error {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.folderMu.Lock()
	defer l.folderMu.Unlock()

	l.mu.Lock()
	healthy := l.err == nil
	l.failLocked(ErrClosed)
	last := newGroup()
	var target slot
	if healthy {
		target = l.placeLocked(last, l.end-uint64(l.filling.bytes))
	}
	handles := l.files.takeHandles()
	l.mu.Unlock()

	var err error
	if healthy {
		// An empty group proves that the one before it was whole, so damage there won't pass for a torn tail.
		err = last.writeTo(target)
	}
	for _, handle := range handles {
		err = errors.Join(err, handle.Close())
	}
	return err
}

func (l *Log) failLocked(err error) {
	if l.err == nil {
		l.err = err
	}
}
