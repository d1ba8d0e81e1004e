package inline

import (
	"maps"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/prefetch"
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
func (c *Crew) Correct(s *Setting, correction *Correction, done func()) {
	keys := slices.SortedFunc(maps.Keys(correction.Keys), event.Hash.Compare)
	c.onEach(s, func(w *worker) {
		for _, key := range keys {
			if !w.owns(key) {
				continue
			}
			if q := w.queues.byKey[key]; q != nil && correction.Keys[key] {
				for i := range q.touches {
					q.touches[i].overtaken = true
				}
			}
			t := touch{command: w.last, correction: correction}
			t.Key = key
			w.enqueue(&t)
		}
		w.task.Wake() // the records may have been given already
	}, done)
}

// Give hands the workers a correction's records.
func (c *Crew) Give(correction *Correction, corrected *Corrected) {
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

func (w *worker) correct(t *touch) {
	records := t.correction.given.Load().Records
	for _, key := range t.replaced() {
		s, corrected := w.table.find(key), records[key]
		if s.entry != nil { // it stays for as long as it would have, since it may be pinned
			if shape := w.Rules.ShapeOf(s.entry.record()); shape != nil {
				corrected = w.editor.Apply(nil, corrected, shape, &record.Edit{Time: record.Newest(s.entry.record())}, w.Horizon)
			}
		}
		if corrected != nil {
			w.table.put(s, key, corrected, w.stamp()|seenAgain)
		}
	}
}

// Inspect calls done with the resident record of each key, or nil. It leaves out those that were touched after an epoch.
func (c *Crew) Inspect(s *Setting, keys []event.Hash, through Epoch, done func(records [][]byte)) {
	records, then := make([][]byte, len(keys)), Setting{Epoch: s.Epoch, Streamed: through}
	c.onEach(s, func(w *worker) {
		var lines prefetch.List
		own := make([]int, 0, len(keys)/w.workers)
		for i, key := range keys {
			if w.owns(key) && w.queues.byKey[key] == nil {
				own = append(own, i)
				w.table.prefetchSlot(&lines, key)
			}
		}
		lines.Issue()
		for _, i := range own {
			w.table.prefetchEntry(&lines, keys[i])
		}
		lines.Issue()
		copies := make([]byte, 0, 64*len(own)) // most records are smaller
		for _, i := range own {
			if e := w.table.find(keys[i]).entry; e != nil && then.streamed(e.stamp()) {
				if shape := w.Rules.ShapeOf(e.record()); shape != nil {
					copies = append(copies[len(copies):], shape.Exact(e.record())...)
					records[i] = slices.Clip(copies)
				}
			}
		}
	}, func() { done(records) })
}
