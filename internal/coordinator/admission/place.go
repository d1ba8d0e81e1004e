package admission

import (
	"time"

	"example.com/velocity/internal/platform/fifo"
)

// A Place is one call's place in a flow's window. It is for a relay, which hears only of whole calls, and can't tell which of
// their shards they wait for.
type Place[C any] struct {
	flow   *Flow[C]
	number int
}

// places are a flow's, in the order of their taking, from the oldest that is still held.
type places struct {
	held  fifo.Queue[bool]
	first int
}

// Take is Enter for a relay's flow. It returns the place, which the call must leave.
func (f *Flow[C]) Take(now time.Duration) Place[C] {
	f.Enter(now)
	f.places.held.Add(true)
	return Place[C]{f, f.places.first + f.places.held.Len() - 1}
}

// Leave gives up the place when its call ends. If the shard has answered the call, earlier calls lose their places too, since
// they must be waiting for other shards.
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
