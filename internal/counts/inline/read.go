package inline

import (
	"iter"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A Consumer has taken over the long-window increments of busy keys, up to some copy.
type Consumer interface {
	// Consumed returns the last copy that it has taken.
	Consumed() CopyRef
	// AddTo merges its share of a key into totals, for the features in mask.
	AddTo(totals *tally.Totals, k BusyRef, w *tally.Window, mask uint8)
}

// copiesOf yields a key's copies of an id, in no set order.
func (g *Generation) copiesOf(k KeyRef, id event.Hash) iter.Seq[CopyRef] {
	return func(yield func(CopyRef) bool) {
		state := g.key(k)
		if state.busy != 0 {
			for r := range g.busyIDs.Candidates(idHash(state, id)) {
				if n := g.copies.At(r); n.key == k && n.id() == id && !yield(CopyRef(r)) {
					return
				}
			}
			return
		}
		for c := state.last; c != 0; c = g.node(c).prev {
			if g.node(c).id() == id && !yield(c) {
				return
			}
		}
	}
}

// Has reports whether a key has that very fact, or enough twins of it. It may miss a redundant one.
func (g *Generation) Has(k KeyRef, fact *feature.Fact) bool {
	twinSeen := false
	for c := range g.copiesOf(k, fact.ID) {
		if had := g.Fact(c); had.Twin(fact) {
			if twinSeen || had.Sender == fact.Sender {
				return true
			}
			twinSeen = true
		}
	}
	return false
}

func (g *Generation) copy(c CopyRef) tally.Copy {
	return tally.Copy{Fact: g.Fact(c), Wins: g.node(c).wins}
}

// AppendCopies appends a key's resolved copies of an id, except perhaps redundant ones.
func (g *Generation) AppendCopies(dst []tally.Copy, k KeyRef, id event.Hash) []tally.Copy {
	for c := range g.copiesOf(k, id) {
		if g.key(k).resolved(c) {
			dst = append(dst, g.copy(c))
		}
	}
	return dst
}

// Latest returns a time in the latest bucket that a key's resolved copies put a member in, or tally.Never.
func (g *Generation) Latest(k KeyRef, f *feature.Feature, member event.Hash) int64 {
	state, latest := g.key(k), int64(tally.Never)
	if state.busy != 0 {
		if c := g.busyMember(k, f, member); c != 0 {
			latest = g.node(c).time
		}
		return latest
	}
	for c := state.first; c != state.unresolved; c = g.Next(c) {
		if n := g.node(c); n.tallies(f, member) {
			latest = max(latest, n.time)
		}
	}
	return latest
}

// AddTo merges a key's windows into totals, with the stream's share. All the key's copies must be resolved.
func (g *Generation) AddTo(totals *tally.Totals, k KeyRef, w *tally.Window, stream Consumer) {
	state := g.key(k)
	if state.busy == 0 {
		g.addCopies(totals, state, w, tally.All(w.Family), 0)
		return
	}
	busy := g.busy.At(state.busy)
	for i, f := range w.Family.Features {
		kept := &busy.features[i]
		if !kept.moveTo(w.Starts[i]) {
			kept.total = g.recount(k, f, w, stream)
		}
		totals[i].Merge(f.Kind, kept.total)
	}
}

// recount works out one total of a busy key.
func (g *Generation) recount(k KeyRef, f *feature.Feature, w *tally.Window, stream Consumer) tally.Total {
	state, bit, totals := g.key(k), uint8(1)<<f.Bit, &g.scratch
	*totals = tally.Totals{}
	switch busy, consumed := g.busy.At(state.busy), stream.Consumed(); {
	case g.bucketed(state)&bit != 0:
		g.buckets.AddTo(totals, busy.features[f.Bit].buckets, w, bit)
	case busy.since <= consumed:
		stream.AddTo(totals, BusyRef(state.busy), w, bit)
		g.addCopies(totals, state, w, bit, consumed)
	default:
		g.addCopies(totals, state, w, bit, 0)
	}
	return totals[f.Bit]
}

// addCopies merges a key's copies after some copy into totals, for the features in mask.
func (g *Generation) addCopies(totals *tally.Totals, state *keyState, w *tally.Window, mask uint8, after CopyRef) {
	for c := state.last; c > after; c = g.node(c).prev {
		g.increments(c, mask, func(f *feature.Feature, time int64, increment tally.Total) {
			if time >= w.Starts[f.Bit] {
				totals[f.Bit].Merge(f.Kind, increment)
			}
		})
	}
}

// A Reach limits a recent list. Recent updates it, so that it can go on into an older generation.
type Reach struct {
	Floor        uint64 // only log entries after this one are listed; raised to where the list is complete
	Enough, Most int    // copies: the list ends with the entry that brings Enough, or in the one that passes Most
	Listed       int
}

// Recent visits a key's latest copies, newest first. It also stops at a copy whose id is spread.
func (g *Generation) Recent(k KeyRef, reach *Reach, visit func(CopyRef)) {
	i := g.entries.Last()
	for c, covered := g.key(k).last, g.coveredBy(reach.Floor); c > covered; c = g.node(c).prev {
		newer := i
		for i > 1 && g.entries.At(i-1).Last >= c && g.entries.At(i).Index > reach.Floor {
			i--
		}
		index, n := g.entries.At(i).Index, g.node(c)
		if index <= reach.Floor {
			return
		}
		if n.flags&copySpread != 0 || reach.Listed == reach.Most || reach.Listed >= reach.Enough && i != newer {
			reach.Floor = index
			return
		}
		reach.Listed++
		visit(c)
	}
}

// coveredBy returns a copy up to which all came by a log index. It is the last one if each entry since brought copies.
func (g *Generation) coveredBy(index uint64) CopyRef {
	if index >= g.lastEntry.Index {
		return g.lastEntry.Last
	}
	if back := g.lastEntry.Index - index; back < uint64(g.entries.Last()) {
		return g.entries.At(g.entries.Last() - table.Ref(back)).Last
	}
	return 0
}
