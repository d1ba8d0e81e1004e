package counters

import (
	"cmp"
	"math"
	"slices"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// mostPerWarmStep bytes of runs are scanned at once.
	mostPerWarmStep = 32 << 20
	// warmedAtOnce records hold the workers up for about 100 µs.
	warmedAtOnce = 512
)

// A warmer loads the regular keys of a store that has just started, in one pass over its runs. Otherwise each would cost
// a request a random read. A key is regular if it has more than one event, and where room is short the latest are taken.
type warmer struct {
	*core
	due   bool
	lanes int // that are at work, each on its own range of keys
}

// Warming reports that the store is still loading its regular keys, or its filters, or has yet to recover from skimming. It serves meanwhile.
func (s *Store) Warming() bool {
	return (s.warmer.unfinished() || s.tierKeeper.starting || s.filling || s.skimming || s.resets > 0) && !s.jobs.broken
}

func (w *warmer) unfinished() bool { return w.due || w.lanes > 0 }

func (w *warmer) warmIfDue() {
	if !w.due || w.lanes > 0 {
		return
	}
	lanes := uint64(w.Host.Workers() + 1)
	steps := uint64(w.setting.Runs.Sizes().Disk/max(min(w.Memory()/32, mostPerWarmStep), leastJobMemory)) + 1
	w.due, w.lanes = false, int(lanes)
	for lane := range lanes {
		w.warm(lane*steps, (lane+1)*steps, lanes*steps)
	}
}

// warm takes the keys' parts from one to before another. It gives up during an erasure, which changes records outside the workers' sight.
func (w *warmer) warm(part, end, parts uint64) {
	then, scan := w.setting, w.scan(host.Stream)
	if part == end || !w.canWarm(then) {
		w.lanes, w.due = w.lanes-1, w.due || w.skimming
		return
	}
	width, last := math.MaxUint64/parts, uint64(math.MaxUint64)
	if part+1 < parts {
		last = (part+1)*width - 1
	}
	room := then.Memory * 3 / 4 / int64(parts)
	scan.From = event.Hash{Hi: part * width}
	var regulars []inline.Stored
	w.jobs.start(host.Urgent, then.Runs, func() (_ runs.Set, err error) { // it gives way, but takes no thread from the stream
		regulars, err = findRegulars(then.Runs, &scan, last, room)
		return nil, err
	}, func(runs.Set) { w.offer(then, regulars, func() { w.warm(part+1, end, parts) }) })
}

func (w *warmer) canWarm(since *inline.Setting) bool {
	return w.setting.Rules == since.Rules && w.setting.Unamended == nil && w.amendment == nil && !w.skimming && !w.retired && !w.jobs.closed.Load()
}

// offer hands the workers a few records at a time, which were read under some setting.
func (w *warmer) offer(readIn *inline.Setting, records []inline.Stored, done func()) {
	if len(records) == 0 || !w.canWarm(readIn) {
		done()
		return
	}
	some := records[:min(len(records), warmedAtOnce)]
	w.workers.Offer(w.setting, some, readIn.Runs.Through(), func() { w.offer(readIn, records[len(some):], done) })
}

// findRegulars returns those among a range of keys that fit in some room. It blocks.
func findRegulars(set runs.Set, scan *runs.Scan, last uint64, room int64) (found []inline.Stored, err error) {
	var copies []byte
	err = set.EachRecordUpTo(last, scan, runs.Keys, func(key event.Hash, _ *record.Shape, sum []byte) error {
		if record.IsSingle(sum) {
			return nil
		}
		if cap(copies)-len(copies) < len(sum) {
			copies = make([]byte, 0, leastJobMemory)
		}
		copies = append(copies[len(copies):], sum...)
		found = append(found, inline.Stored{Key: key, Record: copies})
		room -= inline.RoomFor(sum)
		return nil
	})
	if room < 0 {
		slices.SortFunc(found, func(a, b inline.Stored) int { return cmp.Compare(record.Newest(b.Record), record.Newest(a.Record)) })
	}
	for ; room < 0; found = found[:len(found)-1] {
		room += inline.RoomFor(found[len(found)-1].Record)
	}
	return found, err
}
