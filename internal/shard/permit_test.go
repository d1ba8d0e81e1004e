package shard

import (
	"testing"
	"time"

	"example.com/velocity/internal/request/wire"
)

func writeAt(now time.Duration, wall int64) *Batch {
	ask := Ask{Call: &wire.Call{AsOf: wall}, Part: wire.Part{Flags: wire.Store}}
	return &Batch{Frame: &Frame{Definitions: 1, Now: now, Wall: wall}, Asks: []Ask{ask}}
}

func TestAPermitCoversOnlyWhatTheReplicaWouldStore(t *testing.T) {
	const wall = 1_000_000
	for name, c := range map[string]struct {
		change func(*Replica, *Batch)
		want   bool
	}{
		"the same":          {func(*Replica, *Batch) {}, true},
		"expired":           {func(_ *Replica, b *Batch) { b.Now, b.Wall = b.Now+permitLasts, b.Wall+permitLasts.Milliseconds() }, false},
		"the clock jumped":  {func(_ *Replica, b *Batch) { b.Wall += 500 }, false},
		"other definitions": {func(_ *Replica, b *Batch) { b.Definitions++ }, false},
		"a skewed caller":   {func(_ *Replica, b *Batch) { b.Asks[0].Call.AsOf += 2 * MaxAhead.Milliseconds() }, false},
		"after a refusal":   {func(r *Replica, b *Batch) { r.updatePermit(b, wire.Overloaded) }, false},
		"the majority is running out": {func(r *Replica, b *Batch) {
			r.peers.majorityUntil = b.Now + permitLasts
			r.updatePermit(b, wire.NotRefused)
		}, false},
	} {
		r, b := new(Replica), writeAt(time.Second, wall)
		r.peers.majorityUntil = time.Hour
		r.updatePermit(b, wire.NotRefused)
		c.change(r, b)
		if got := r.Permits(b); got != c.want {
			t.Errorf("%s: permitted is %v", name, got)
		}
	}
}

func TestAnEventThatIsLoggedIsNeverDeclined(t *testing.T) {
	for _, logged := range []bool{false, true} {
		b := writeAt(time.Second, 0)
		b.LoggedAhead = logged
		Refuse(nil, b, wire.NotServing)
		if flags := b.Asks[0].flags; flags&wire.Stored != 0 || (flags&wire.Declined != 0) == logged {
			t.Errorf("logged %v: the flags are %b", logged, flags)
		}
	}
}
