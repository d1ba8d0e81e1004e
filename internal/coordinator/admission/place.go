package admission

import (
	"time"

	"example.com/velocity/internal/platform/fifo"
)

// A Place is a call's in a flow whose owner hears only of whole calls, and can't tell which of their shards they wait for.
type Place[C any] struct {
	flow   *Flow[C]
	number int
}

// places are a flow's, in the order of their taking, from the oldest that is still held.
type places struct {
	held  fifo.Queue[bool]
	first int
}

// Take is Enter for such a flow.
func (f *Flow[C]) Take(now time.Duration) Place[C] {
	f.Enter(now)
	f.places.held.Add(true)
	return Place[C]{f, f.places.first + f.places.held.Len() - 1}
}

// Leave follows the end of the call. If the shard has answered it, earlier calls lose their places too: they wait for other shards.
func (p Place[C]) Leave(answered bool) {
	all := &p.flow.places
	if p.number >= all.first {
		*all.held.At(p.number - all.first) = false
		p.flow.Leave()
	}
	for ; all.held.Len() > 0 && (!*all.held.At(0) || answered && all.first < p.number); all.first++ {
		if all.held.TakeFirst() {
			p.flow.Leave()
		}
	}
}
