package inline

import (
	"unsafe"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// Each function here lists the cache lines that are one step further along a key's chain, and reads only those that
// the step before it listed.

// Home returns the address at which Find starts. Unlike the other methods, it may run beside any of them.
func (g *Generation) Home(key event.Hash) uintptr { return g.index.Home(key.Hi) }

// PrefetchPart lists the line that Home reads. Like Home, it may run beside any method.
func (g *Generation) PrefetchPart(lines *prefetch.List, key event.Hash) {
	g.index.PrefetchPart(lines, key.Hi)
}

// PrefetchHead lists the fields that every log entry changes. Like Home, it may run beside any method.
func (g *Generation) PrefetchHead(lines *prefetch.List) {
	lines.ReadAll(prefetch.Address(g), unsafe.Offsetof(g.index))
}

// PrefetchTail lists where a log entry with so many copies will go.
func (g *Generation) PrefetchTail(lines *prefetch.List, copies int) {
	g.keys.PrefetchNext(lines, copies)
	g.copies.PrefetchNext(lines, copies)
	g.entries.PrefetchNext(lines, 1)
}

// PrefetchAddKey lists what Find reads and AddKey changes.
func (g *Generation) PrefetchAddKey(lines *prefetch.List, key event.Hash) {
	g.index.PrefetchInsert(lines, key.Hi)
}

// PrefetchKey lists the state of what is probably a key, and returns that, or 0.
func (g *Generation) PrefetchKey(lines *prefetch.List, key event.Hash) KeyRef {
	k := KeyRef(g.index.Likely(key.Hi))
	if k != 0 {
		lines.Write(prefetch.Address(g.key(k)))
	}
	return k
}

// PrefetchKeyOf lists the state of a copy's key.
func (g *Generation) PrefetchKeyOf(lines *prefetch.List, c CopyRef) {
	lines.Read(prefetch.Address(g.key(g.KeyOf(c))))
}

// PrefetchCopies lists a quiet key's copies, or a busy key's totals and the index slots of a fact on it.
func (g *Generation) PrefetchCopies(lines *prefetch.List, k KeyRef, fact *feature.Fact) {
	state := g.key(k)
	if state.busy == 0 {
		for _, c := range state.early[:min(int(state.walked), len(state.early))] {
			lines.Read(prefetch.Address(g.node(c)))
		}
		return
	}
	family := g.families[state.family]
	busy := g.busy.At(state.busy)
	lines.ReadAll(prefetch.Address(busy), unsafe.Offsetof(busy.features)+uintptr(len(family.Features))*unsafe.Sizeof(busyFeature{}))
	lines.Read(prefetch.Address(g.node(state.last)))
	lines.Read(g.busyIDs.Home(idHash(state, fact.ID)))
	for m := fact.Counts & tally.All(family); m != 0; m &= m - 1 {
		if f := tally.First(family, m); f.Kind == feature.Distinct {
			lines.Read(g.busyMembers.Home(memberHash(state, f, fact.Member(f))))
		}
	}
}

// PrefetchBuckets lists what adding a fact changes in a busy key's buckets and indexes.
func (g *Generation) PrefetchBuckets(lines *prefetch.List, k KeyRef, fact *feature.Fact) {
	state := g.key(k)
	if state.busy == 0 {
		return
	}
	g.busyIDs.PrefetchInsert(lines, idHash(state, fact.ID))
	busy := g.busy.At(state.busy)
	for i := range g.families[state.family].Features {
		g.buckets.Prefetch(lines, busy.features[i].buckets, 1)
	}
}

// PrefetchQueue lists the index slot of a key's queue, if it may have one.
func (p *Pending) PrefetchQueue(lines *prefetch.List, key event.Hash) (may bool) {
	c := p.cell(key)
	may = c.queues != 0
	if may {
		lines.Write(p.queues.byKey.Home(key.Hi))
	}
	return may
}

// PrefetchHeld lists the oldest and newest copy in a key's queue.
func (p *Pending) PrefetchHeld(lines *prefetch.List, key event.Hash) {
	if q := p.queues.of(key); q != nil {
		for _, r := range [...]table.Ref{q.first, q.last} {
			lines.ReadAll(prefetch.Address(p.queues.held.At(r)), unsafe.Sizeof(Held{}))
		}
	}
}
