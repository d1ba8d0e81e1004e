package inline

import (
	"iter"
	"slices"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

// A retraction takes a member out of the bucket that was its latest. With the copy that puts the member in a later
// bucket, it lets distinct features be added up across buckets and views like counts.
type retraction struct {
	time int64
	next table.Ref
	bit  uint8
}

// Unresolved returns a key's oldest unresolved copy, or 0.
func (g *Generation) Unresolved(k KeyRef) CopyRef { return g.key(k).unresolved }

// Resolved reports whether a copy is resolved.
func (g *Generation) Resolved(c CopyRef) bool { return g.key(g.KeyOf(c)).resolved(c) }

// Resolve decides what a key's oldest unresolved copy adds, given all that came before it in every view.
// The first copy of an event wins. Nothing is tallied before the horizon, where no window reaches any more.
func (g *Generation) Resolve(k KeyRef, prior *tally.Prior, horizon *tally.Window, idMemory int64) {
	state := g.key(k)
	c := state.unresolved
	n := g.node(c)
	if n.flags&copyDecided == 0 {
		state.decide(n, prior, idMemory)
	}
	n.tallied, n.retractions = n.wins&horizon.Holds(n.time), 0
	for m := n.tallied & horizon.Distinct; m != 0; m &= m - 1 {
		f := tally.First(horizon.Family, m)
		g.placeMember(n, f, prior.Latest[f.Bit], horizon)
	}
	if state.busy != 0 {
		g.tallyBusy(state, c, 0xff)
	}
	state.unresolved = n.next
	if state.busy != 0 && prior.Oldest != prior.Newest {
		g.thin(k, n.id(), idMemory)
	}
}

// placeMember has a tallied copy move its member from the bucket that was its latest, or else untallies it.
func (g *Generation) placeMember(n *node, f *feature.Feature, latest int64, horizon *tally.Window) {
	switch {
	case latest < horizon.Starts[f.Bit]:
	case latest >= f.BucketStart(n.time):
		n.tallied &^= 1 << f.Bit
	default:
		r, item := g.retractions.New()
		*item, n.retractions = retraction{latest, n.retractions, f.Bit}, r
	}
}

// Retally is Detach for one member of a busy key, given all the copies that name it and a time in its latest bucket before them.
// It reports false, and does nothing, if the feature's buckets are the stream's.
func (g *Generation) Retally(k KeyRef, f *feature.Feature, copies []CopyRef, latest int64, horizon *tally.Window) bool {
	state, bit := g.key(k), uint8(1)<<f.Bit
	if g.bucketed(state)&bit == 0 {
		return false
	}
	copies = slices.DeleteFunc(copies, func(c CopyRef) bool { return !state.resolved(c) })
	for _, c := range copies {
		g.untally(state, c, f)
	}
	for _, c := range copies {
		if n := g.node(c); n.wins&horizon.Holds(n.time)&bit != 0 {
			n.tallied |= bit
			g.placeMember(n, f, latest, horizon)
			g.tallyBusy(state, c, bit)
			latest = max(latest, n.time)
		}
	}
	return true
}

// untally takes back what a copy of a busy key has added to a distinct feature.
func (g *Generation) untally(state *keyState, c CopyRef, f *feature.Feature) {
	n, busy, bit := g.node(c), g.busy.At(state.busy), uint8(1)<<f.Bit
	g.increments(c, bit, func(f *feature.Feature, time int64, increment tally.Total) {
		g.addToBusy(busy, bit, f, time, increment.Negated())
	})
	n.tallied &^= bit
	for link := &n.retractions; *link != 0; link = &g.retractions.At(*link).next {
		if item := g.retractions.At(*link); item.bit == f.Bit {
			*link = item.next
			return
		}
	}
}

// decide settles what follows from the log alone, and so outlasts a Detach.
func (k *keyState) decide(n *node, prior *tally.Prior, idMemory int64) {
	n.wins, n.flags = n.counts&^prior.Seen, n.flags|copyDecided
	if prior.Spread(idMemory) {
		n.flags |= copySpread
	}
	if prior.Bridges(n.time, n.counts, idMemory) {
		k.flags |= keyBridged
	}
}

// Bridged reports whether one of a key's copies may have joined two events that both still count.
func (g *Generation) Bridged(k KeyRef) bool { return g.key(k).flags&keyBridged != 0 }

// Detach makes all of a key's copies unresolved again, and takes them back from the stream.
// It is for a key whose members a recompute has changed, since its retractions were worked out from the old ones.
func (g *Generation) Detach(k KeyRef) {
	state := g.key(k)
	state.unresolved = state.first
	state.flags |= keyDetached
	if state.busy != 0 {
		g.busy.At(state.busy).forgetTallies()
	}
}

// increments visits what a resolved copy adds to the features in mask.
func (g *Generation) increments(c CopyRef, mask uint8, visit func(f *feature.Feature, time int64, increment tally.Total)) {
	n := g.node(c)
	mask &= n.tallied
	if mask == 0 {
		return
	}
	family, fact := g.Family(n.key), n.fact()
	for m := mask; m != 0; m &= m - 1 {
		f := tally.First(family, m)
		visit(f, n.time, tally.Of(f, &fact))
	}
	for r := n.retractions; r != 0; {
		item := g.retractions.At(r)
		if mask>>item.bit&1 != 0 {
			visit(family.Features[item.bit], item.time, tally.Number(-1))
		}
		r = item.next
	}
}

// Adds returns the features whose window counts a resolved copy, and the distinct ones among them that had its member before.
func (g *Generation) Adds(c CopyRef, w *tally.Window) (counts, present uint8) {
	n := g.node(c)
	counts = n.wins & w.Holds(n.time)
	present = w.Distinct &^ n.tallied
	for r := n.retractions; r != 0; r = g.retractions.At(r).next {
		if item := g.retractions.At(r); item.time >= w.Starts[item.bit] {
			present |= 1 << item.bit
		}
	}
	return counts, present & counts
}

// Streamed reports whether a copy brings the stream any work. Those of a quiet key don't, as a read walks them anyway.
func (g *Generation) Streamed(c CopyRef) bool { return g.node(c).flags&copyOfBusy != 0 }

// StreamedWith yields what the stream takes over at a Streamed copy: itself, and if it made its key busy, those before it.
func (g *Generation) StreamedWith(last CopyRef) iter.Seq[CopyRef] {
	return func(yield func(CopyRef) bool) {
		c := last
		if n := g.node(last); n.flags&copyMadeBusy != 0 {
			c = g.key(n.key).first
		}
		for yield(c) && c != last {
			c = g.Next(c)
		}
	}
}

// LongIncrements visits what the stream must take over from a resolved copy.
func (g *Generation) LongIncrements(c CopyRef, visit func(f *feature.Feature, time int64, increment tally.Total)) {
	g.increments(c, ^g.bucketed(g.key(g.KeyOf(c))), visit)
}
