package counters

import (
	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// Residents are what the workers had for some keys or members. They must be right in every bucket from Horizon on.
type Residents struct {
	inline.Sightings
	Horizon int64
	// Recount, if it isn't nil, must be called once. It blocks, and returns what the records should be.
	Recount func() (map[event.Hash][]byte, error)
}

// Residents adds to what has been found. It may be called from any thread, and calls done on the loop.
// What it finds must equal the sum of all the Runs.
func (v *Snapshot) Residents(t runs.Table, keys []event.Hash, into *Residents, done func(error)) {
	v.onLoop(done, func(s *Store) {
		then, first := s.setting, len(into.Found)
		into.Horizon = max(into.Horizon, then.Horizon)
		s.workers.Inspect(then, t, keys, v.streamed, &into.Sightings, func() {
			for i := first; i < len(into.Found) && then.Rules != v.Rules; i++ {
				into.Found[i].Unknown = false // its group may be gone
			}
			done(nil)
		})
	})
}

// TouchedResidents is Residents for those that have been touched since. It takes them as they are now, with a Recount
// from the runs and the rows that those lack. It finds none while there are more such rows than one sort takes.
func (v *Snapshot) TouchedResidents(t runs.Table, keys []event.Hash, into *Residents, done func(error)) {
	v.onLoop(done, func(s *Store) {
		if s.stream.Lag(0).Bytes > s.budget().step {
			done(nil)
			return
		}
		then, tail, job := s.setting, s.tail(), s.foldJob(host.Batch, s.catalog.files().Retain())
		into.Horizon = max(into.Horizon, then.Horizon)
		into.Recount = func() (map[event.Hash][]byte, error) {
			defer job.Base.Release()
			f, wanted := fold.New(job), map[event.Hash]runs.Table{}
			defer f.Free()
			for index, rows := range stream.Rows(tail...) {
				f.Add(index, rows)
			}
			for _, key := range keys {
				wanted[key] = t
			}
			return f.Records(wanted)
		}
		s.workers.Inspect(then, t, keys, then.Epoch, &into.Sightings, func() { done(nil) })
	})
}

func (v *Snapshot) onLoop(done func(error), work func(*Store)) {
	s := v.store
	s.Host.After(0, func() {
		s.onceLevel(func() {
			if s.jobs.closed.Load() {
				done(ErrClosed)
			} else {
				work(s)
			}
		})
	})
}
