package inline

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/event"
)

// A Correction replaces some resident records with what they should be after all the commands before it.
// From then until the records are given, whatever touches those keys waits.
type Correction struct {
	Keys    map[event.Hash][]event.Hash // each with those of its members that are replaced too
	records atomic.Pointer[map[event.Hash][]byte]
}

// Correct puts a correction among the commands, and calls done once it has been made.
func (c *Crew) Correct(s *Setting, correction *Correction, done func()) {
	keys := slices.SortedFunc(maps.Keys(correction.Keys), event.Hash.Compare)
	c.onEach(s, func(w *worker) {
		for _, key := range keys {
			if w.owns(key) {
				t := touch{command: w.last, correction: correction}
				t.Key = key
				w.enqueue(&t)
			}
		}
		w.task.Wake() // the records may have been given already
	}, done)
}

// Give hands the workers a correction's records. One that is left out is empty.
func (c *Crew) Give(correction *Correction, records map[event.Hash][]byte) {
	correction.records.Store(&records)
	c.Wake()
}

func (w *worker) correct(t *touch) {
	records := *t.correction.records.Load()
	for _, key := range append([]event.Hash{t.Key}, t.correction.Keys[t.Key]...) {
		if s := w.table.find(key); records[key] != nil {
			w.table.put(s, key, records[key], w.stamp()|seenAgain)
		} else if s.entry != nil {
			w.table.remove(s)
		}
	}
}

// Inspect calls done with the resident record of each key, or nil. It leaves out those that were touched after an epoch.
func (c *Crew) Inspect(s *Setting, keys []event.Hash, through Epoch, done func(records [][]byte)) {
	records, then := make([][]byte, len(keys)), Setting{Epoch: s.Epoch, Streamed: through}
	c.onEach(s, func(w *worker) {
		for i, key := range keys {
			if !w.owns(key) || w.queues.byKey[key] != nil {
				continue
			}
			if e := w.table.find(key).entry; e != nil && then.streamed(e.stamp()) {
				if shape := w.Rules.ShapeOf(e.record()); shape != nil {
					records[i] = bytes.Clone(shape.Exact(e.record()))
				}
			}
		}
	}, func() { done(records) })
}
