package counters

import (
	"math"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// mostPerWarmStep bytes of runs are scanned at once.
	mostPerWarmStep = 32 << 20
	// handedAtOnce bytes of each share's records hold the workers up for under 100 µs. With no requests, they get more.
	handedAtOnce, idleHandedAtOnce = 8 << 10, 256 << 10
	// Workers that are behind come to each step late. They get handedAtOnce for each handedEvery that the last step took,
	// which adds a twentieth to their work. Otherwise a replica under overload would take minutes to be ready.
	handedEvery = 2 * time.Millisecond
)

// A warmer loads the regular keys of a store that has just started, in one pass over its runs. Otherwise each would cost
// a request a random read. A key is regular if it has more than one event, and where room is short the latest are taken.
type warmer struct {
	*core
	due, running bool
}

// Warming reports that the store is still loading its regular keys, or its filters, or has yet to recover from skimming. It serves meanwhile.
func (s *Store) Warming() bool {
	return (s.warmer.unfinished() || s.tierKeeper.starting || s.filling || s.skimming || s.resets > 0) && !s.jobs.broken
}

func (w *warmer) unfinished() bool { return w.due || w.running }

// warmIfDue is for a store that counts. Each part is read from the latest runs, and a skim puts the rest off.
func (w *warmer) warmIfDue() {
	if w.due && !w.running {
		w.warm(func() runs.Set { return w.setting.Runs }, func() bool { return !w.skimming }, func() {})
	}
}

// warm loads the regular keys, a range at a time. It gives up during an erasure, which changes records outside the workers'
// sight.
func (w *warmer) warm(from func() runs.Set, wanted func() bool, done func()) {
	w.due, w.running = false, true
	w.inParts(from(), func(keys keyRange, next func(goOn bool)) {
		then, set, scan := w.setting, from(), w.scanOfKeys(keys)
		canWarm := func() bool {
			w.due = w.due || !wanted()
			return wanted() && w.setting.Rules == then.Rules && w.setting.Unamended == nil && w.amendment == nil && !w.retired && !w.jobs.closed.Load()
		}
		if !canWarm() {
			next(false)
			return
		}
		runJob(&w.jobs, host.Urgent, set, func() (runs.Set, error) { // it gives way, but takes no thread from the stream
			return nil, findRegulars(set, &scan, keys, then.Memory*3/4/keys.of)
		}, func(_ runs.Set, err error) {
			if err != nil {
				w.jobs.fail(err)
				next(false)
				return
			}
			offer := func(upTo int, done func()) { w.workers.Offer(w.setting, keys.records, upTo, set.Through(), done) }
			w.handOver(keys.records, canWarm, offer, func() { next(true) })
		})
	}, func() {
		w.running = false
		done()
	})
}

// A keyRange is one of several equal ranges of keys. last is the high 64 bits of its last key, and of is the number of ranges.
type keyRange struct {
	from    event.Hash
	last    uint64
	of      int64
	records *inline.Shipment // is empty, and the range's own until it has been done
}

// scanOfKeys returns a scan of those keys in a range that the workers count.
func (c *core) scanOfKeys(keys keyRange) runs.Scan {
	scan := c.scan(host.Stream)
	if scan.From = keys.from; c.setting.Leaving {
		scan.Skips = c.setting.Seat.Leaves
	}
	return scan
}

// inParts divides the keys into ranges whose share of some runs fits in memory, and has several under way at once.
// Once one is told not to go on, those that were to follow it are left out.
func (c *core) inParts(set runs.Set, each func(keys keyRange, next func(goOn bool)), done func()) {
	lanes := uint64(c.Host.Workers() + 1)
	steps := uint64(set.Sizes().Disk/max(min(c.Memory()/32, mostPerWarmStep), leastJobMemory)) + 1
	parts, running := lanes*steps, lanes
	width := math.MaxUint64 / parts
	shipments := make([]inline.Shipment, lanes)
	var take func(part uint64)
	take = func(part uint64) {
		keys := keyRange{from: event.Hash{Hi: part * width}, last: math.MaxUint64, of: int64(parts), records: &shipments[part/steps]}
		keys.records.Begin(c.setting, c.Host.Workers(), keys.of)
		if part+1 < parts {
			keys.last = (part+1)*width - 1
		}
		each(keys, func(goOn bool) {
			if goOn && (part+1)%steps != 0 {
				take(part + 1)
			} else if running--; running == 0 {
				done()
			}
		})
	}
	for lane := range lanes {
		take(lane * steps)
	}
}

// handOver has the workers go through a shipment a few records at a time, for as long as those are wanted.
func (c *core) handOver(records *inline.Shipment, wanted func() bool, give func(upTo int, done func()), done func()) {
	upTo, gaveAt := 0, c.Host.Now()
	var next func()
	next = func() {
		waited := c.Host.Now() - gaveAt
		gaveAt += waited
		switch {
		case upTo >= records.Longest() || !wanted():
			done()
			return
		case c.Idle():
			upTo += idleHandedAtOnce
		default:
			upTo += min(handedAtOnce*max(int(waited/handedEvery), 1), idleHandedAtOnce)
		}
		give(upTo, next)
	}
	next()
}

// findRegulars ships those among a range of keys that fit in some room. It blocks.
func findRegulars(set runs.Set, scan *runs.Scan, keys keyRange, room int64) error {
	err := set.EachRecordUpTo(keys.last, scan, runs.Keys, func(key event.Hash, shape *record.Shape, sum []byte) error {
		if record.IsSingle(sum) {
			return nil
		}
		return keys.records.AddKey(key, shape, sum)
	})
	keys.records.KeepLatest(room)
	return err
}
