package entry

import (
	"errors"
	"sync/atomic"

	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/replica/raft"
)

// ErrEnough is for a visitor to end a read with.
var ErrEnough = errors.New("enough has been read")

// A LogError is a failure of the log, wherever it has been passed since.
type LogError struct{ error }

// AsLogError marks an error as one.
func AsLogError(err error) error { return LogError{err} }

func (e LogError) Unwrap() error { return e.error }

// A Reader reads a log's committed entries. Any job may use it.
type Reader struct {
	Log    *shardlog.Log
	Failed func(error) // is called by the job that meets a LogError

	erasures atomic.Pointer[event.Erasures]
	defs     atomic.Pointer[feature.Set]
}

// SetDefinitions has Rows leave out the fields and event types that only abandoned definitions had.
func (l *Reader) SetDefinitions(defs *feature.Set) { l.defs.Store(defs) }

// SetErasures names the identifiers that Rows leaves out.
func (l *Reader) SetErasures(erasures *event.Erasures) { l.erasures.Store(erasures) }

// Rows visits the rows of the committed entries in a range, as far as they haven't expired. It blocks.
func (l *Reader) Rows(from, to uint64, visit func(index uint64, row *event.Row) error) error {
	var visitErr error
	for from = max(from, l.Log.First()); from <= to; from = max(from, l.Log.First()) {
		err := l.Log.Scan(from, to, func(stored shardlog.Entry) error {
			e, err := raft.DecodeEntry(stored)
			if erasures, defs := l.erasures.Load(), l.defs.Load(); err == nil && e.Change == nil {
				_, err = EachRow(e.Data, func(row *event.Row) error {
					if defs != nil && !defs.Inherit(&row.Event) {
						return nil
					}
					if erasures != nil {
						erasures.Scrub(&row.Event)
					}
					visitErr = visit(e.Index, row)
					return visitErr
				})
			}
			from = stored.Index + 1
			return err
		})
		if errors.Is(err, shardlog.ErrExpired) {
			continue
		}
		if err != nil && visitErr == nil {
			err = LogError{err}
			l.Failed(err)
		}
		return err
	}
	return nil
}
