package inline

import (
	"cmp"
	"math"
	"slices"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A busyKey is what a key gets when walking its copies would make reads slow: its ids and members are indexed,
// its windows are kept in buckets, the long ones by the stream, and its totals are remembered
// until an increment leaves a window.
type busyKey struct {
	key      KeyRef
	copies   uint32
	since    CopyRef // the copy that made it busy
	features [feature.FamilySize]busyFeature
}

type busyFeature struct {
	total    tally.Total // of the increments at or after start
	start    int64
	earliest int64 // of any increment
	buckets  table.Ref
}

func (b *busyKey) forgetTallies() {
	for i := range b.features {
		b.features[i] = busyFeature{start: math.MinInt64, earliest: math.MaxInt64}
	}
}

// moveTo moves the window's start, and reports whether the total still holds.
func (f *busyFeature) moveTo(start int64) bool {
	holds := start == f.start || max(start, f.start) <= f.earliest
	f.start = start
	return holds
}

// noteCopy keeps a key's indexes up to date with its newest copy, and makes them once they pay.
func (g *Generation) noteCopy(k KeyRef, c CopyRef) {
	state := g.key(k)
	if state.busy != 0 {
		g.node(c).flags |= copyOfBusy
		g.indexID(state, c)
		return
	}
	if int(state.walked) < g.BusyAfter {
		state.early[int(state.walked)%len(state.early)] = c
		state.walked++
		return
	}
	var busy *busyKey
	state.busy, busy = g.busy.New()
	busy.key, busy.since = k, c
	g.node(c).flags |= copyOfBusy | copyMadeBusy
	busy.forgetTallies()
	for c := state.first; c != 0; c = g.Next(c) {
		g.indexID(state, c)
		if state.resolved(c) {
			g.tallyBusy(state, c, 0xff)
		}
	}
}

func (g *Generation) indexID(state *keyState, c CopyRef) {
	g.busy.At(state.busy).copies++
	g.busyIDs.Insert(idHash(state, g.node(c).id()), table.Ref(c))
}

// Hashes of keys, ids and members are uniform and independent, so a sum of them is uniform too.
func idHash(state *keyState, id event.Hash) uint64 { return state.hi + id.Hi }

func memberHash(state *keyState, f *feature.Feature, member event.Hash) uint64 {
	const oddMixer = 0x9e3779b97f4a7c15
	return (state.hi+uint64(f.Bit))*oddMixer + member.Hi
}

// bucketed returns the features that a busy key keeps in buckets here, and not in the stream.
func (g *Generation) bucketed(state *keyState) (mask uint8) {
	for _, f := range g.families[state.family].Features {
		if f.Short() || state.flags&keyDetached != 0 {
			mask |= 1 << f.Bit
		}
	}
	return mask
}

// tallyBusy takes a resolved copy into its busy key's buckets, totals and members, for the features in mask.
func (g *Generation) tallyBusy(state *keyState, c CopyRef, mask uint8) {
	busy, bucketed := g.busy.At(state.busy), g.bucketed(state)
	g.increments(c, mask, func(f *feature.Feature, time int64, increment tally.Total) {
		g.addToBusy(busy, bucketed, f, time, increment)
	})
	n := g.node(c)
	for m := n.tallied & mask; m != 0; m &= m - 1 {
		if f := tally.First(g.families[state.family], m); f.Kind == feature.Distinct {
			hash := memberHash(state, f, n.operand(f.Operand))
			if earlier := g.busyMember(n.key, f, n.operand(f.Operand)); earlier != 0 {
				g.busyMembers.Delete(hash, table.Ref(earlier))
			}
			g.busyMembers.Insert(hash, table.Ref(c))
		}
	}
}

func (g *Generation) addToBusy(busy *busyKey, bucketed uint8, f *feature.Feature, time int64, increment tally.Total) {
	kept := &busy.features[f.Bit]
	if bucketed>>f.Bit&1 != 0 {
		g.buckets.Add(&kept.buckets, f, time, increment)
	}
	kept.earliest = min(kept.earliest, time)
	if time >= kept.start {
		kept.total.Merge(f.Kind, increment)
	}
}

// busyMember returns the copy that put a member in its latest bucket, or 0.
// The index may still list copies from before a Detach, so each candidate is checked.
func (g *Generation) busyMember(k KeyRef, f *feature.Feature, member event.Hash) (latest CopyRef) {
	state := g.key(k)
	for r := range g.busyMembers.Candidates(memberHash(state, f, member)) {
		c := CopyRef(r)
		if n := g.node(c); n.key == k && state.resolved(c) && n.tallies(f, member) &&
			(latest == 0 || n.time > g.node(latest).time) {
			latest = c
		}
	}
	return latest
}

func (n *node) tallies(f *feature.Feature, member event.Hash) bool {
	return n.tallied>>f.Bit&1 != 0 && n.operand(f.Operand) == member
}

// thin takes an id's redundant copies out of a busy key's index, once it has many.
func (g *Generation) thin(k KeyRef, id event.Hash, idMemory int64) {
	state := g.key(k)
	g.sameID = g.sameID[:0]
	for c := range g.copiesOf(k, id) {
		if state.resolved(c) {
			g.sameID = append(g.sameID, c)
		}
	}
	if len(g.sameID) <= g.BusyAfter {
		return
	}
	slices.SortFunc(g.sameID, func(a, b CopyRef) int {
		return cmp.Or(cmp.Compare(g.node(a).time, g.node(b).time), cmp.Compare(a, b))
	})
	kept := g.Fact(g.sameID[0])
	for i := 1; i+1 < len(g.sameID); i++ {
		c, later := g.sameID[i], g.Fact(g.sameID[i+1])
		if this := g.copy(c); this.Redundant(&kept, &later, idMemory) {
			g.busyIDs.Delete(idHash(state, id), table.Ref(c))
		} else {
			kept = this.Fact
		}
	}
}

// Busy returns a key's number among the busy ones, or 0 if it is quiet.
func (g *Generation) Busy(k KeyRef) BusyRef { return BusyRef(g.key(k).busy) }

// EachBusy visits the keys that have many copies.
func (g *Generation) EachBusy(visit func(k KeyRef, copies int)) {
	for r := range g.busy.Last() {
		busy := g.busy.At(r + 1)
		visit(busy.key, int(busy.copies))
	}
}
