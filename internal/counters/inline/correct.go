package inline

import (
	"maps"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A Correction replaces some resident records with what they should be after all the commands before it.
// From then until the records are given, whatever touches those keys waits.
type Correction struct {
	// Keys are true if an erasure changes them.
	Keys  map[event.Hash]bool
	given atomic.Pointer[Corrected]
}

// Corrected is what a correction comes to.
type Corrected struct {
	Members map[event.Hash][]event.Hash // by key, those that are replaced too
	Records map[event.Hash][]byte       // one that is left out is empty
}

// Correct puts a correction among the commands, and calls done, unless it is nil, once it has been made.
func (c *WorkerPool) Correct(s *Setting, correction *Correction, done func()) {
	keys := slices.SortedFunc(maps.Keys(correction.Keys), event.Hash.Compare)
	c.onEach(s, func(w *worker) {
		for _, share := range w.shares {
			share.queueCorrection(w.last, correction, keys)
		}
		w.task.Wake() // the records may have been given already
	}, done)
}

func (s *share) queueCorrection(cmd *Command, correction *Correction, keys []event.Hash) {
	for _, key := range keys {
		if !s.owns(key) {
			continue
		}
		if q := s.queues.byKey[key]; q != nil && correction.Keys[key] {
			q.overtake()
		}
		t := touch{command: cmd, correction: correction}
		t.Key = key
		s.queues.add(&t)
	}
}

// Give hands the workers a correction's records.
func (c *WorkerPool) Give(correction *Correction, corrected *Corrected) {
	correction.given.Store(corrected)
	c.Wake()
}

// replaced returns a correction's key and members, as far as they are known.
func (t *touch) replaced() []event.Hash {
	if given := t.correction.given.Load(); given != nil {
		return append([]event.Hash{t.Key}, given.Members[t.Key]...)
	}
	return nil
}

func (rs *residents) correct(t *touch) {
	records := t.correction.given.Load().Records
	for _, key := range t.replaced() {
		s, corrected := rs.table.find(key), records[key]
		if s.entry != nil { // it stays for as long as it would have, since it may be pinned
			if shape := rs.Rules.ShapeOf(s.record()); shape != nil {
				corrected = rs.editor.Apply(nil, corrected, shape, &record.Edit{Time: record.Newest(s.entry.record())}, rs.Horizon)
			}
		}
		if corrected != nil {
			rs.put(s, key, corrected, rs.stamp()).seenAgain()
		}
	}
}

// Amended must be the first command with runs that an erasure has changed. They have records that no row has touched, so absent keys
// are sought in all of them. They no longer show why a key is flagged, so the touches that wait on the changed keys are told.
// Any thread may call changed.
func (c *WorkerPool) Amended(under *Setting, changed func(key event.Hash) bool) {
	c.onEachShare(under, func(s *share) {
		s.evicted.forgottenThrough = s.Runs.Through()
		for key, q := range s.queues.byKey {
			if changed(key) {
				q.overtake()
			}
		}
	}, nil)
}

func (q *queue) overtake() {
	for i := range q.touches {
		q.touches[i].overtaken = true
	}
}
