package inline

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// loadsPerJob keeps a key from waiting behind many others' reads, and mostJobs a flood of keys from taking a thread each.
const (
	loadsPerJob = 4
	mostJobs    = 32
)

// coldKeys is a worker's loading of absent records.
type coldKeys struct {
	// evictedThrough is how far the runs went when a key last became absent. Later runs have only keys that are resident.
	evictedThrough uint64
	runs           runs.Set                    // those up to there
	loading        map[event.Hash][]event.Hash // by record, the keys whose queues wait for it
	awaited        map[event.Hash]bool         // the loads of touches that wait; a touch that needs several could otherwise never have them all
	wanted         []loadedRecord
	jobs           int
}

type loadedRecord struct {
	table  runs.Table
	key    event.Hash
	shape  *record.Shape
	record []byte
}

// A load is one job's records. Finished ones make a list.
type load struct {
	records []loadedRecord
	next    *load
}

// gather reports whether all the records that a touch needs are at hand, and has the others loaded.
func (w *worker) gather(t *touch) bool {
	if t.correction != nil {
		return !slices.ContainsFunc(t.replaced(), func(key event.Hash) bool { return w.awaitLoad(t, key) })
	}
	atHand := w.atHand(t, t.Shape, t.Key)
	for m := t.withMembers; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		atHand = w.atHand(t, t.Shape.Members[bit], t.member(bit)) && atHand
	}
	if verdict, _ := t.final(); verdict != nil {
		for i := range verdict.Changes {
			c := &verdict.Changes[i]
			for m := c.Features & c.Shape.Distinct; m != 0 && c.Key == t.Key; m &= m - 1 {
				bit := uint8(bits.TrailingZeros8(m))
				atHand = w.atHand(t, c.Shape.Members[bit], w.Rules.Member(c, bit)) && atHand
			}
		}
	}
	if t.command.Doubts != nil && t.command.Reading != NoValues {
		t.reading().eachSuspect(func(shape *record.Shape, key event.Hash, _ uint8) { atHand = w.atHand(t, shape, key) && atHand })
	}
	return atHand
}

// awaitLoad reports whether a record is being loaded, and if so has the touch's queue told when it has come.
func (w *worker) awaitLoad(t *touch, key event.Hash) bool {
	if len(w.cold.loading) == 0 {
		return false
	}
	waiting, isLoading := w.cold.loading[key]
	if isLoading && !slices.Contains(waiting, t.Key) {
		w.cold.loading[key] = append(waiting, t.Key)
	}
	return isLoading
}

func tableOf(shape *record.Shape) runs.Table {
	if shape.IsMember() {
		return runs.Members
	}
	return runs.Keys
}

// atHand reports that a record is resident, or is known not to exist.
func (w *worker) atHand(t *touch, shape *record.Shape, key event.Hash) bool {
	table := tableOf(shape)
	switch {
	case w.table.find(key).entry != nil:
	case w.awaitLoad(t, key):
		return false
	case w.cold.runs.MayHave(table, key, w.Horizon):
		w.cold.loading[key], w.cold.wanted = []event.Hash{t.Key}, append(w.cold.wanted, loadedRecord{table: table, key: key, shape: shape})
		w.cold.awaited[key], t.loads = true, append(t.loads, key)
		return false
	}
	return true
}

// releaseLoads lets the records go that were loaded for a touch, which is done.
func (w *worker) releaseLoads(t *touch) {
	for _, key := range t.loads {
		delete(w.cold.awaited, key)
		w.sweeper.untried = min(max(w.sweeper.untried, 0)+slotsPerRow, w.twoLaps())
	}
}

func (w *worker) startLoads() {
	for c := &w.cold; len(c.wanted) > 0 && c.jobs < mostJobs; c.jobs++ {
		count := min(len(c.wanted), max(loadsPerJob, len(c.wanted)/mostJobs))
		l, set, rules, horizon := &load{records: c.wanted[:count:count]}, c.runs.Retain(), w.Rules, w.Horizon
		c.wanted = c.wanted[count:]
		w.shared.loads.Add(int64(count))
		w.host.Go(host.Urgent, func() {
			defer set.Release()
			if err := l.read(set.NewReader(rules, horizon)); err != nil {
				w.host.After(0, func() { w.failed(err) })
				return
			}
			for l.next = w.shared.loaded.Load(); !w.shared.loaded.CompareAndSwap(l.next, l); {
				l.next = w.shared.loaded.Load()
			}
			w.task.Wake()
		})
	}
}

func (l *load) read(reader *runs.Reader) error {
	slices.SortFunc(l.records, func(a, b loadedRecord) int { return a.key.Compare(b.key) })
	for i := range l.records {
		r := &l.records[i]
		found, err := reader.Record(r.table, r.key)
		if err != nil {
			return err
		}
		r.record = slices.Clone(found)
	}
	return nil
}

func (w *worker) installLoaded() {
	if w.shared.loaded.Load() == nil {
		return
	}
	for l := w.shared.loaded.Swap(nil); l != nil; l = l.next {
		w.cold.jobs--
		for _, r := range l.records {
			stamp := w.stamp() | seenAgain
			if r.record == nil { // a filter was wrong, and an empty record keeps it from being asked again
				r.record, stamp = w.editor.Merge(nil, nil, nil, r.shape, w.Horizon), w.stamp()
			}
			w.put(w.table.find(r.key), r.key, r.record, stamp|asLoaded)
			waiting := w.cold.loading[r.key]
			delete(w.cold.loading, r.key)
			for _, key := range waiting {
				w.drain(key)
			}
		}
	}
	w.startLoads()
}
