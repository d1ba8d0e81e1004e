package cover

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/transport/wire"
)

// past is the writes that the log has had for a while. They are many and seldom asked for, so they are kept without
// pointers, which every collection of garbage would have to follow.
type past struct {
	writes fifo.Queue[pastWrite]
	places map[wire.FrameID]int // counted from the first write that was ever added
	gone   int
	// forgotten is the log entry of the last write that was dropped from here.
	forgotten uint64
}

// A pastWrite is what a Frame was when it was put away.
type pastWrite struct {
	id                      wire.FrameID
	position, index, latest uint64
	loggedAt                time.Duration
	covers                  [cluster.MaxSeats / 2]wire.Voice // enough for a majority
	coverCount              int
}

func (p *past) add(w pastWrite) {
	if p.places == nil {
		p.places = map[wire.FrameID]int{}
	}
	p.places[w.id] = p.gone + p.writes.Len()
	p.writes.Add(w)
}

func (p *past) find(id wire.FrameID) *pastWrite {
	if place, found := p.places[id]; found {
		return p.writes.At(place - p.gone)
	}
	return nil
}

func (p *past) dropOldest() wire.FrameID {
	w := p.writes.TakeFirst()
	delete(p.places, w.id)
	p.gone, p.forgotten = p.gone+1, w.index
	return w.id
}

// Forgotten returns the last entry with a write that the tracker no longer knows. A peer that has yet to apply it may
// hold such writes as unlogged, and they would pass for new ones.
func (t *Tracker[T]) Forgotten() uint64 { return t.past.forgotten }

// putAway moves a logged write to the past. One that somebody waits for also stays as it is.
func (t *Tracker[T]) putAway(f *Frame[T], loggedAt time.Duration) {
	w := pastWrite{id: f.ID, position: f.Position, index: f.Index, latest: f.latest, loggedAt: loggedAt}
	w.coverCount = copy(w.covers[:], f.covers[max(len(f.covers)-len(w.covers), 0):])
	t.past.add(w)
	if f.Waiter == nil {
		delete(t.frames, f.ID)
	}
}

// known returns the frame with an id, or nil. One of the past is made anew, without its Data.
func (t *Tracker[T]) known(id wire.FrameID) *Frame[T] {
	if f := t.frames[id]; f != nil {
		return f
	}
	w := t.past.find(id)
	if w == nil {
		return nil
	}
	f := t.make(id)
	f.Position, f.Index, f.latest, f.write = w.position, w.index, w.latest, true
	f.covers = append(f.covers, w.covers[:w.coverCount]...)
	return f
}
