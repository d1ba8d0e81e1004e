package entry

import (
	"errors"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
)

// ErrEnough is for a visitor to end a read with.
var ErrEnough = errors.New("enough has been read")

// ErrClosed ends a read whose replica has closed its files, and can't open them again before that.
var ErrClosed = errors.New("the replica went out of service meanwhile; try again")

// A LogError is a failure of the log, wherever it has been passed since.
type LogError struct{ error }

func (e LogError) Unwrap() error { return e.error }

// A Reader reads a log's committed entries. Any job may use it.
type Reader struct {
	Log    *shardlog.Log
	Failed func(error) // is called by the job that meets a LogError
	// Closed is closed when the replica gives up its files.
	Closed chan struct{}

	erasures atomic.Pointer[event.Erasures]
	defs     atomic.Pointer[feature.Heritage]
}

// SetDefinitions has Rows leave out the fields and event types that only abandoned definitions have.
func (l *Reader) SetDefinitions(defs *feature.Heritage) { l.defs.Store(defs) }

// Definitions returns those, or nil.
func (l *Reader) Definitions() *feature.Heritage { return l.defs.Load() }

// SetErasures names the identifiers that Rows leaves out.
func (l *Reader) SetErasures(erasures *event.Erasures) { l.erasures.Store(erasures) }

// Erasures returns those.
func (l *Reader) Erasures() *event.Erasures { return l.erasures.Load() }

// CheckOpen returns ErrClosed once the replica has given up its files.
func (l *Reader) CheckOpen() error {
	select {
	case <-l.Closed:
		return ErrClosed
	default:
		return nil
	}
}

// Rows visits the rows of the committed entries in a range, as far as they haven't expired. It blocks.
func (l *Reader) Rows(from, to uint64, visit func(index uint64, row *event.Row) error) error {
	return l.scan(host.Urgent, from, to, l.eachRow(visit))
}

// RowsIf is Rows for only the frames whose rows are wanted, as the log has them. It takes its turns on the disk after the log's writes.
func (l *Reader) RowsIf(wanted func(rows []byte) (bool, error), from, to uint64, visit func(index uint64, row *event.Row) error) error {
	eachRow := l.eachRow(visit)
	return l.scan(host.Stream, from, to, func(index uint64, f *Frame) error {
		isWanted, err := wanted(f.Rows)
		if !isWanted || err != nil {
			return err
		}
		return eachRow(index, f)
	})
}

func (l *Reader) eachRow(visit func(index uint64, row *event.Row) error) func(uint64, *Frame) error {
	return func(index uint64, f *Frame) error {
		erasures, defs := l.erasures.Load(), l.defs.Load()
		return f.eachRow(func(row *event.Row) error {
			if defs != nil && !defs.Inherit(&row.Event) {
				return nil
			}
			if erasures != nil {
				erasures.Scrub(&row.Event)
			}
			return visit(index, row)
		})
	}
}

func (l *Reader) scan(p host.Priority, from, to uint64, visit func(index uint64, f *Frame) error) error {
	return l.read(&from, visit, func(each func(shardlog.Entry) error) error {
		if from > to {
			return nil
		}
		return l.Log.ScanAs(p, from, to, each)
	})
}

// read has read go through entries from next on, again if some expire meanwhile, and tells the log's errors from visit's.
func (l *Reader) read(next *uint64, visit func(uint64, *Frame) error, read func(each func(shardlog.Entry) error) error) error {
	var visitErr error
	for {
		*next = max(*next, l.Log.First())
		err := read(func(stored shardlog.Entry) error {
			if visitErr = l.CheckOpen(); visitErr != nil {
				return visitErr
			}
			e, err := raft.DecodeEntry(stored)
			if err == nil && e.Change == nil {
				_, err = EachFrame(e.Data, func(f *Frame) error {
					visitErr = visit(e.Index, f)
					return visitErr
				})
			}
			*next = stored.Index + 1
			return err
		})
		if errors.Is(err, shardlog.ErrExpired) && visitErr == nil {
			continue
		}
		if err != nil && visitErr == nil {
			err = LogError{err}
			l.Failed(err)
		}
		return err
	}
}

// A RowLog is a Reader as the counters see it, which leave out erased identifiers themselves. It implements runs.Log.
type RowLog struct{ *Reader }

// First implements runs.Log.
func (l RowLog) First() uint64 { return l.Log.First() }

// Scan implements runs.Log.
func (l RowLog) Scan(from, to uint64, visit func(index uint64, rows []byte) error) error {
	return l.ScanAs(host.Batch, from, to, visit)
}

// ScanAs implements runs.Log.
func (l RowLog) ScanAs(p host.Priority, from, to uint64, visit func(index uint64, rows []byte) error) error {
	return l.scan(p, from, to, func(index uint64, f *Frame) error { return visit(index, f.Rows) })
}

// Read implements runs.Log.
func (l RowLog) Read(indexes []uint64, visit func(index uint64, rows []byte) error) error {
	var next uint64
	return l.read(&next, func(index uint64, f *Frame) error { return visit(index, f.Rows) }, func(each func(shardlog.Entry) error) error {
		first, _ := slices.BinarySearch(indexes, next)
		return l.Log.Read(indexes[first:], each)
	})
}

// LoggedAt implements runs.Log.
func (l RowLog) LoggedAt(index uint64) int64 { return l.TimeAt(index, index) }

// Before implements runs.Log.
func (l RowLog) Before(time int64, through uint64) uint64 {
	return l.LastBefore(time-ExpirySlack, 0, through-1)
}
