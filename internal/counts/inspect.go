package counts

import (
	"errors"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// An AuditResult says how the batch view compares with a recount of the log.
type AuditResult = batch.AuditResult

// A Difference is a bucket that an audit found wrong.
type Difference = batch.Difference

// A Bucket is one closed bucket of one feature and key.
type Bucket struct {
	Feature  string
	Key      []string // each field of the feature's key: an identifier's hash in hexadecimal, or a label
	Start    int64
	Value    int64 // for first_seen and last_seen, an event time
	Overflow bool  // the sum needs more than 64 bits, and Value is zero
}

var errRepairing = errors.New("a repair is running already")

// inspect runs a long job on the batch view as it is now.
func (s *Store) inspect(asOf, closeAfter int64, job func(*batch.Version, batch.Scope) error) error {
	var version *batch.Version
	scope := batch.Scope{AsOf: asOf, CloseAfter: closeAfter, Memory: s.cfg.Budget.longJobShare}
	if err := s.withLock(func() { version, scope.Log = s.batch.Retain(), s.log() }); err != nil {
		return err
	}
	defer s.cfg.Budget.beginLongJob()()
	defer s.locked(s.considerCompaction)() // only that frees the files which the version kept
	defer version.Release()
	return job(version, scope)
}

// Audit recounts the closed buckets from the whole log, and compares them with the batch view. It covers the log
// up to the last recompute. It blocks, and is called without the lock.
func (s *Store) Audit(asOf, closeAfter int64) (result AuditResult, err error) {
	err = s.inspect(asOf, closeAfter, func(version *batch.Version, scope batch.Scope) (err error) {
		result, err = version.Audit(scope)
		return err
	})
	return result, err
}

// Buckets visits the batch view's closed buckets that are still in their window. It covers the log up to the last
// recompute. It blocks, and is called without the lock.
// With nil for keys, it visits every key.
func (s *Store) Buckets(asOf, closeAfter int64, keys map[event.Hash]bool, visit func(Bucket) error) error {
	return s.inspect(asOf, closeAfter, func(version *batch.Version, scope batch.Scope) error {
		scope.Keys = keys
		return version.Export(scope, func(f *feature.Feature, key []string, b batch.Bucket) error {
			bucket := Bucket{Feature: f.Name, Key: key, Start: b.Start, Overflow: b.Total.Overflows(f.Kind)}
			if !bucket.Overflow {
				bucket.Value = b.Total.Lo
			}
			return visit(bucket)
		})
	})
}

// Repair builds a new batch view from the whole log while the old one serves, and then switches to it.
// It blocks, and is called without the lock.
func (s *Store) Repair() error {
	var old *batch.View
	if err := s.withLock(func() {
		if !s.recompute.repairing {
			old, s.recompute.repairing = s.view, true
		}
	}); err != nil {
		return err
	} else if old == nil {
		return errRepairing
	}
	defer s.locked(func() { s.recompute.repairing = false })()
	rebuilt, err := old.Successor()
	if err != nil {
		return err
	}
	if err := s.rebuild(rebuilt); err != nil {
		return errors.Join(err, rebuilt.Destroy())
	}
	if err := rebuilt.Activate(); err != nil {
		return errors.Join(err, old.Close())
	}
	return old.Destroy()
}

// rebuild recomputes an empty view in steps that fit in memory. When it is level with the serving one, it takes its place.
func (s *Store) rebuild(view *batch.View) error {
	defer s.cfg.Budget.beginLongJob()()
	version, err := view.Pin()
	for err == nil {
		var job batch.Job
		level := false
		err = s.withLock(func() {
			level = version.Position == s.batch.Position
			if level {
				s.doubts.distrustUnexamined()
				s.view = view
				s.setBatch(version)
				s.recomputeThrough(s.current()) // the live views were deduplicated against the old one
				s.progress()
			}
			job = s.job(s.batch.Position)
			job.MaxCopies = batch.CopiesIn(s.cfg.Budget.longJobShare())
		})
		if level {
			return nil
		}
		var result batch.Result
		if err == nil {
			result, err = view.Recompute(version, job)
		}
		version.Release()
		version = result.Version
		if err == nil {
			err = view.Compact(job.Horizon, job.Pace)
		}
	}
	return err
}
