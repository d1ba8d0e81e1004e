package legacy

import (
	"testing"
	"time"

	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/request/wire"
)

func writeAt(now time.Duration, wall int64) *Batch {
	ask := Ask{Call: &wire.Call{AsOf: wall}, Part: wire.Part{Flags: wire.Store}}
	return &Batch{Frame: &Frame{Definitions: 1, Now: now, Wall: wall}, Asks: []Ask{ask}}
}

func TestAPermitCoversOnlyWhatTheReplicaWouldStore(t *testing.T) {
	const wall = 1_000_000
	for name, c := range map[string]struct {
		change func(*Path, *Batch)
		want   bool
	}{
		"the same":          {func(*Path, *Batch) {}, true},
		"expired":           {func(_ *Path, b *Batch) { b.Now, b.Wall = b.Now+permitLasts, b.Wall+permitLasts.Milliseconds() }, false},
		"the clock jumped":  {func(_ *Path, b *Batch) { b.Wall += 500 }, false},
		"other definitions": {func(_ *Path, b *Batch) { b.Definitions++ }, false},
		"a skewed caller":   {func(_ *Path, b *Batch) { b.Asks[0].Call.AsOf += 2 * MaxAhead.Milliseconds() }, false},
		"after a refusal":   {func(r *Path, b *Batch) { r.updatePermit(b, wire.Overloaded, true) }, false},
		"the majority is running out": {func(r *Path, b *Batch) {
			r.updatePermit(b, wire.NotRefused, false)
		}, false},
	} {
		r, b := &Path{Core: new(core.Core)}, writeAt(time.Second, wall)
		r.updatePermit(b, wire.NotRefused, true)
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
