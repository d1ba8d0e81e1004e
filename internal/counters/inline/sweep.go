package inline

import (
	"time"

	"example.com/velocity/internal/counters/record"
)

const (
	// lap is how long the sweep takes to come round, while there is no shortage of memory.
	lap = 10 * time.Minute
	// slotsPerRow lets eviction outrun any flood of new keys.
	slotsPerRow = 128
	slotsAtOnce = 32
	// Keys that were seen only once go first, until they are this share of all.
	leastOnceShare = 8
)

// A sweeper goes round a table a few slots at a time, and removes what has expired or must make room.
type sweeper struct {
	place
	sweptAt time.Duration
	untried int64   // slots to look at before all that can go has gone
	owed    float64 // slots
}

// streamed reports whether the runs have every row that touched a record.
func (s *Setting) streamed(stamp uint16) bool {
	return (uint16(s.Epoch)-stamp)&epochMask >= uint16(s.Epoch-s.Streamed)
}

func (w *worker) room() int64 { return min(w.Memory/int64(w.workers), mostHeapBytes) }

func (w *worker) overfull() bool { return w.table.needs() > w.room() }

// excess returns by how much the records have outgrown their room, beyond the ups and downs of the sweep.
func (w *worker) excess() int64 {
	return max(w.table.heap.bytes+w.table.long.bytes-w.room()-leastUnused, 0)
}

// twoLaps returns the slots in which all that can go does. A key that was seen again goes in the second.
func (w *worker) twoLaps() int64 { return 2 * w.table.slotBytes / 8 }

// evictExcess doesn't wait for rows, as those may be declined until it has made room.
func (w *worker) evictExcess() {
	const slotsPerTurn = 64 * slotsAtOnce
	s := &w.sweeper
	if s.untried <= 0 || w.excess() == 0 {
		return
	}
	for until := s.untried - slotsPerTurn; s.untried > until && w.excess() > 0; {
		s.untried -= int64(w.sweepSome())
	}
	w.table.compact(slotsPerTurn)
	w.task.Wake()
}

// sweep follows a command with so many rows.
func (w *worker) sweep(rows int, now time.Duration) {
	s := &w.sweeper
	s.owed = min(s.owed+float64(w.table.slotBytes/8)*float64(now-s.sweptAt)/float64(lap), 4*slotsAtOnce)
	s.sweptAt = now
	for most := slotsPerRow * rows; most > 0 && w.table.keys > 0 && (s.owed >= slotsAtOnce || w.overfull()); {
		swept := w.sweepSome()
		most, s.owed = most-swept, max(s.owed-float64(swept), 0)
	}
	w.table.compact(slotsPerRow * rows)
}

func (w *worker) sweepSome() (slots int) {
	p, from, to := w.sweeper.next(&w.table)
	w.table.removeIf(p, from, to, w.canGo)
	return to - from
}

// pinned reports that the runs lack some of a record, or that the touch which had it loaded has yet to use it.
func (w *worker) pinned(s slot, e entry) bool {
	if e.stamp()&asLoaded != 0 {
		return w.cold.awaited[keyOf(s, e)]
	}
	return !w.streamed(e.stamp())
}

func (w *worker) canGo(s slot, e entry) bool {
	if w.pinned(s, e) {
		return false
	}
	shape := w.Rules.ShapeOf(e.record())
	switch {
	case shape == nil || shape.Until(record.Newest(e.record())) <= w.Horizon:
		return true
	case !w.overfull():
		return false
	case e.stamp()&seenAgain != 0:
		if w.table.once*leastOnceShare < w.table.keys {
			e.setStamp(e.stamp() &^ seenAgain)
			w.table.once++
		}
		return false
	}
	w.cold.evictedThrough, w.cold.runs = w.Runs.Through(), w.Runs
	w.shared.evictions.Add(1)
	return true
}
