package shardlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/storage/vfs"
)

// MaxMeta is the longest State.Meta.
const MaxMeta = 8 << 20

var (
	// ErrExpired says that an index is before First.
	ErrExpired = errors.New("log entry has expired")
	// ErrNotWritten says that an index is after Last.
	ErrNotWritten = errors.New("log entry is not written yet")
	// ErrRefused is wrapped by the error of a call that breaks the log's rules. The log is unchanged.
	ErrRefused = errors.New("shard log refuses the change")
	// ErrClosed is returned by changes after Close.
	ErrClosed = errors.New("shard log is closed")
)

// An Entry is a Raft log entry.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// A State is stored atomically with each change to the entries.
type State struct {
	RaftID, Term, Vote, Commit uint64
	Time                       int64  // the agreed log time, in Unix milliseconds
	Meta                       []byte // the owner's; nil in Append or Reset leaves it as it is
	Note                       []byte // the owner's too, but short, and stored every time
}

// Options tune a log. Spans are in log time.
type Options struct {
	// FileSize is the size, of a file or of its entries uncompressed, at which it is full. The default is 32 MiB.
	FileSize int64
	// FileSpan is the age at which a file is full, so that a quiet shard's entries expire too. The default is an hour.
	FileSpan time.Duration
	// TimeOf, unless it is nil, returns an entry's log time, or zero if it has none.
	TimeOf func(Entry) int64
	// SealAfter is how long a loose file waits before Seal takes it. The default is no wait.
	SealAfter time.Duration
	// Scheduled gives the log's file system at a priority, as scheduler.Scheduler.For does. The default is no scheduling.
	Scheduled func(host.Priority) vfs.FS
	// Codec is needed to write and read columns, as in segments.
	Codec Codec
	// Share, unless it is nil, does some tasks on any threads that are free. A long scan unpacks its blocks with it.
	Share func(tasks int, do func(task int))
	// FreeLater leaves the room of up to two segments that have been removed for the owner to Free.
	FreeLater bool
	// ShortOfRoom, unless it is nil, reports that nothing is being packed for lack of room. No append is then in haste.
	ShortOfRoom func() bool
	// KeepsWaste has no file written again for its padding. It is for tests, whose small appends then stand for a busy log's.
	KeepsWaste bool
}

// A Log is safe for concurrent use. After a failed write or sync every change fails, until the log is opened again.
type Log struct {
	Archive Archive

	fs      vfs.FS // for changes, which hold mu
	plain   vfs.FS // for what must not wait its turn
	dir     string
	options Options
	view    atomic.Pointer[view]

	indexes, chapters indexCache
	damagedKeys       atomic.Pointer[file] // a segment, until TakeDamage

	allowed  atomic.Uint32 // the newest version of the format that may be written
	expiring atomic.Int32  // calls of Expire whose files are off the manifest, and may still be on disk

	mu     sync.Mutex // held for the whole of a change
	active vfs.File
	err    error
}

// State returns the last state stored. The caller must not change its Meta or Note.
func (l *Log) State() State { return l.view.Load().state }

// Seq counts the successful calls of Append and Reset, over the log's whole life.
func (l *Log) Seq() uint64 { return l.view.Load().seq }

// First returns the index of the oldest entry. In an empty log it is Last()+1.
func (l *Log) First() uint64 { return l.view.Load().first() }

// Last returns the index of the newest entry.
func (l *Log) Last() uint64 { return l.view.Load().last }

// Term returns the term of an index from First()-1 to Last(), without reading the disk.
func (l *Log) Term(index uint64) (uint64, bool) { return l.view.Load().term(index) }

// Size returns the bytes in the log's files.
func (l *Log) Size() int64 {
	v := l.view.Load()
	return v.active.size + sizeOf(v.full)
}

// AllowVersion lets the log move to a version of the format with its next Append. It never goes back.
func (l *Log) AllowVersion(version byte) { l.allowed.Store(uint32(version)) }

// Close waits for a change that is under way, and refuses later ones.
func (l *Log) Close() error {
	defer l.Archive.close()
	defer l.Archive.closeDrafts()
	l.mu.Lock()
	defer l.mu.Unlock()
	active := l.active
	l.active, l.err = nil, ErrClosed
	if active == nil {
		return nil
	}
	return active.Close()
}

// change runs edit on a copy of the current view. Any failure but a refusal stops the log, since the disk may then
// hold more or less than the view says.
func (l *Log) change(edit func(v view) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	err := edit(*l.view.Load())
	if err != nil && !errors.Is(err, ErrRefused) {
		l.err = fmt.Errorf("shard log: %w", err)
		return l.err
	}
	if invariant.Enabled {
		l.view.Load().checkInvariants()
	}
	return err
}

// scratch is the working memory of one call. Pooling it keeps scans free of allocations, and idle logs small.
type scratch struct {
	window          []byte
	piece, entries  []byte
	marks, chapters []mark
	blocks          []unpackedBlock
	packer          columnPacker
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}
