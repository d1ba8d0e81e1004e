package node

import (
	"errors"
	"slices"
	"sync"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/legacy"
	"example.com/velocity/internal/request/wire"
)

var (
	errReadOnly    = errors.New("this credential may not record events")
	errNoSuchShard = errors.New("a call names a shard that doesn't exist")
)

// A tour takes one frame's calls round the replicas that they name.
type tour struct {
	request wire.Request
	frame   legacy.Frame
	defs    *feature.Set // the node's newest, which its replicas nearly always have too

	stops  []stop
	stopOf []int32 // by shard: one more than its position in stops
	busy   []*stop
	asks   []*legacy.Ask // each part of each call, in turn

	shares        []recordedShare
	record, reply []byte
}

// Tours are pooled, because a session's own would be in the cache of whichever core served its last frame.
var tours = sync.Pool{New: func() any { return new(tour) }}

type stop struct {
	legacy.Batch
	id      int
	asks    int
	replica *replica.Locked // nil if the node has none of the shard
}

// plan sorts the calls' parts by shard.
func (t *tour) plan(l *layout, mayWrite bool) error {
	for i := range t.stops {
		t.stopOf[t.stops[i].id] = 0
	}
	t.stopOf = append(t.stopOf, make([]int32, max(len(l.Shards)-len(t.stopOf), 0))...)
	t.stops, t.asks, t.defs = t.stops[:0], t.asks[:0], nil
	for i := range t.request.Calls {
		for _, part := range t.request.Calls[i].Parts {
			switch {
			case int(part.Shard) >= len(l.Shards):
				return errNoSuchShard
			case part.Flags&wire.Store != 0 && !mayWrite:
				return errReadOnly
			case t.stopOf[part.Shard] == 0:
				t.addStop(int(part.Shard), l.replica(part.Shard))
			}
			t.stops[t.stopOf[part.Shard]-1].asks++
		}
	}
	for i := range t.stops {
		t.stops[i].Reset(&t.frame, t.stops[i].asks)
	}
	for i := range t.request.Calls {
		call := &t.request.Calls[i]
		for j := range call.Parts {
			t.asks = append(t.asks, t.stops[t.stopOf[call.Parts[j].Shard]-1].Add(call, &call.Parts[j]))
		}
	}
	return nil
}

// addStop reuses the room of an earlier frame's batch.
func (t *tour) addStop(id int, r *replica.Locked) {
	t.stops = slices.Grow(t.stops, 1)[:len(t.stops)+1]
	last := &t.stops[len(t.stops)-1]
	last.id, last.asks, last.replica = id, 0, r
	t.stopOf[id] = int32(len(t.stops))
}

// permitted reports whether every replica expects to store its events.
func (t *tour) permitted() bool {
	for i := range t.stops {
		if s := &t.stops[i]; s.replica == nil || !s.replica.Permits(&s.Batch) {
			return false
		}
	}
	return true
}

// serve returns the reply. It puts the replicas that are busy last, by when they seldom still are.
func (t *tour) serve() []byte {
	t.reply, t.busy = append(t.reply[:0], wire.ReplyFrame), t.busy[:0]
	t.lookAhead(-2)
	t.lookAhead(-1)
	for i := range t.stops {
		t.lookAhead(i)
		s := &t.stops[i]
		var served bool
		if s.replica == nil {
			t.reply = legacy.Refuse(t.reply, &s.Batch, wire.NotServing)
		} else if t.reply, served = s.replica.TryServe(t.reply, &s.Batch); !served {
			t.busy = append(t.busy, s)
		}
	}
	for _, s := range t.busy {
		t.reply = s.replica.Serve(t.reply, &s.Batch)
	}
	return t.reply
}

// lookAhead starts loading the keys of the two stops after one into the CPU's cache, which takes two steps and no lock.
func (t *tour) lookAhead(from int) {
	var lines prefetch.List
	if next := from + 1; next >= 0 && next < len(t.stops) {
		t.stops[next].Prefetch(&lines)
	}
	if later := from + 2; later < len(t.stops) && t.stops[later].replica != nil && t.defs != nil {
		s := &t.stops[later]
		s.Prepare(t.defs)
		s.replica.Locate(&lines, &s.Batch)
	}
	lines.Issue()
}

// buildRecord gathers what the replicas store, duplicates included: their first copies may not be synced yet.
func (t *tour) buildRecord() []byte {
	t.record = t.record[:0]
	asks := t.asks
	for i := range t.request.Calls {
		call := &t.request.Calls[i]
		t.shares = t.shares[:0]
		encoded := call.Event.Bytes()
		for _, ask := range asks[:len(call.Parts)] {
			part := &ask.Part
			if !ask.Stored() && (!t.frame.LoggedAhead || part.Flags&wire.Store == 0) {
				continue
			}
			if ask.Scrubbed != nil && len(ask.Scrubbed) < len(encoded) {
				encoded = ask.Scrubbed
			}
			var flags event.RowFlags
			if part.Flags&wire.Home != 0 {
				flags = event.Home
			}
			t.shares = append(t.shares, recordedShare{part.Shard, flags, part.Families, t.stops[t.stopOf[part.Shard]-1].Applied})
		}
		asks = asks[len(call.Parts):]
		if len(t.shares) > 0 {
			t.record = appendRecorded(t.record, t.shares, encoded)
		}
	}
	return t.record
}
