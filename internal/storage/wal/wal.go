package wal

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

// DefaultFileSize is what a zero Config.FileSize stands for.
const DefaultFileSize = 32 << 20

var (
	// ErrClosed is what Err gives after Close.
	ErrClosed = errors.New("write-ahead log is closed")
	// ErrBacklog stops a log whose caller let a gibibyte wait for the disk.
	ErrBacklog = errors.New("write-ahead log has more than 1 GiB waiting")
)

// A Config says where a log lives and what runs it.
type Config struct {
	FS vfs.FS
	// Background is FS as a job of priority Stream sees it through the scheduler. Files are made and removed there.
	Background vfs.FS
	Dir        string // used by nothing else
	Host       host.Loop
	Witness    *witness.Witness
	// Version is the format of the records that will be appended, from 1. Open refuses a file of a later one.
	Version int
	// Existed says that the folder has had a log. If it has no file now, that is a hole and not a first start.
	Existed bool
	// FileSize is the size that files grow to under load. They start at 256 KiB at most.
	FileSize int64
	// Synced is called on the loop whenever more records are durable, with the position after them.
	Synced func(pos uint64)
	// Failed is called on the loop, once, if an error stops the log. To go on, close it and open it again.
	Failed func(err error)
}

func (c Config) fileSize() int64 {
	return int64(frame.Padded(int(cmp.Or(c.FileSize, DefaultFileSize))))
}

// A Log belongs to the loop.
type Log struct {
	cfg    Config
	folder *folder
	writer vfs.Writer
	flush  host.Task

	err           error
	end, released uint64
	filling       *group // takes new records
	other         *group // is being written, or else is empty
	files         fileSet

	writing, preparing bool
	groupWanted        bool     // even without records
	closing            *closing // nil until Close
	holeEnd            uint64   // where the hole that Open found ends, or zero once that has been released
}

// Open calls replay with every readable record that wasn't released, in order, and returns the log ready for more.
// The records are durable, and replay may keep them. Open waits for the disk, so it isn't called on the loop.
func Open(cfg Config, replay func(version int, record []byte)) (*Log, Recovery, error) {
	cfg.FileSize = cfg.fileSize()
	l := &Log{cfg: cfg, folder: newFolder(cfg)}
	found, err := l.recover(replay)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("open write-ahead log: %w", err)
	}
	l.folder.fs = cfg.Background
	l.writer, l.flush = cfg.FS.NewWriter(cfg.Host, l.written), cfg.Host.NewTask(host.OnLoop, l.writeIfDue)
	return l, found, nil
}

// Room reports whether the log runs, and should take a record of this size now. The first of a group may have any size.
func (l *Log) Room(size int) bool {
	return l.Err() == nil && (l.filling.bytes == 0 || l.filling.sizeWith(size) <= witness.BufferSize)
}

// Append copies the parts into the log as one record, and returns the position after it. An empty record is left out.
//
// The record now outlives the process, unless the log has stopped or the witness can't hold it.
// If it is lost in either way, the next Recovery says so.
func (l *Log) Append(parts ...[]byte) (end uint64) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size == 0 {
		return l.end
	}
	g := l.filling
	if g.sizeWith(size) > maxGroupSize {
		l.fail(ErrBacklog)
	}
	if l.Err() != nil {
		l.cfg.Witness.SetForgot()
		return l.end + uint64(size)
	}
	if g.bytes == 0 {
		g.since = l.cfg.Host.Now()
		l.wake()
	}
	g.add(size, parts)
	l.end = g.end()
	return l.end
}

// End returns the position after the last record appended, synced or not.
func (l *Log) End() uint64 { return l.end }

// Release lets the records before pos go. The next group, or Close, makes that durable.
func (l *Log) Release(pos uint64) {
	l.released = max(l.released, min(pos, l.end))
	if l.holeEnd != 0 && l.released >= l.holeEnd { // or a reboot of an idle node would find the hole again
		l.holeEnd, l.groupWanted = 0, true
	}
	l.wake()
}

// Backlog returns the record bytes that are not yet synced, and how long the oldest has waited.
func (l *Log) Backlog() (bytes int, oldest time.Duration) {
	for _, g := range [...]*group{l.filling, l.other} {
		if g.bytes > 0 {
			bytes, oldest = bytes+g.bytes, l.cfg.Host.Now()-g.since
		}
	}
	return bytes, oldest
}

// Size returns the bytes of all files, spare ones included.
func (l *Log) Size() int64 { return l.files.size() }

// Err returns what stopped the log, or nil. A stopped log stays stopped.
func (l *Log) Err() error {
	if l.err == nil && l.closing != nil {
		return ErrClosed
	}
	return l.err
}

func (l *Log) fail(err error) {
	if l.err == nil {
		l.err = err
		l.folder.abandoned.Store(true)
		l.cfg.Host.After(0, func() { l.cfg.Failed(err) }) // never from inside Append
	}
}
