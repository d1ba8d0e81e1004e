package delivery

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
)

// State is the logged progress of forwarding. It pins the log.
type State struct {
	Owed    uint64          `json:"owed"`    // the last entry with a row to forward
	Through uint64          `json:"through"` // every shard but the lagging has the rows up to here
	Lagging []laggingCursor `json:"lagging,omitempty"`
}

type laggingCursor struct {
	Shard   cluster.ShardID `json:"shard"`
	Through uint64          `json:"through"`
}

// Done reports that no shard is owed anything.
func (d *State) Done() bool { return d.Through >= d.Owed && len(d.Lagging) == 0 }

// Owe follows an entry with a row to forward.
func (d *State) Owe(index uint64) {
	if d.Through >= d.Owed {
		d.Through = index - 1
	}
	d.Owed = index
}

func (d *State) cursor(shard cluster.ShardID) uint64 {
	for _, l := range d.Lagging {
		if l.Shard == shard {
			return l.Through
		}
	}
	return d.Through
}

// Oldest returns the first entry that some shard may still need.
func (d *State) Oldest() uint64 {
	if d.Done() {
		return entry.NoIndex
	}
	oldest := d.Through
	for _, l := range d.Lagging {
		oldest = min(oldest, l.Through)
	}
	return oldest + 1
}

// rewind takes every cursor back to the least.
func (d *State) rewind() {
	if !d.Done() {
		d.Through, d.Lagging = d.Oldest()-1, nil
	}
}

// Apply applies the body of an entry.Delivered.
func (d *State) Apply(body *codec.Reader) {
	d.Through, d.Lagging = max(d.Through, body.Uvarint()), nil
	for body.Len() > 0 {
		d.Lagging = append(d.Lagging, laggingCursor{cluster.ShardID(body.Uvarint()), body.Uvarint()})
	}
}
