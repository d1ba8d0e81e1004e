package tiers

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/ribbon"
	"example.com/velocity/internal/model/event"
)

// A Prober asks the filters of a Set that its caller retains. It touches only RAM, and is for one goroutine at a time.
type Prober struct {
	set   Set
	asked []int64 // by tier
	total int64
	batch ribbon.Batch

	hashes, places ribbon.Keys
}

// Use moves the prober to a set. The zero Prober has no tiers.
func (p *Prober) Use(set Set) {
	p.set, p.asked, p.total = set, append(p.asked[:0], make([]int64, len(set))...), 0
}

// Probe implements ids.Older. A file whose filter isn't in RAM may have any id.
func (p *Prober) Probe(probes []ids.Probe) {
	if len(p.set) == 0 {
		return
	}
	probing := &p.set[0].folder().probing
	probing.Add(1)
	for some := range slices.Chunk(probes, ribbon.MostKeys) {
		p.probe(some)
	}
	probing.Add(-1)
	p.total += int64(len(probes))
}

func (p *Prober) probe(probes []ids.Probe) {
	var passed uint64
	all := p.take(probes)
	for i, t := range p.set {
		needing, asking := all.asking(t, probes)
		p.asked[i] += int64(bits.OnesCount64(needing))
		if asking != 0 {
			passed |= p.ask(t, asking)
		}
	}
	for passed |= p.batch.Finish(); passed != 0; passed &= passed - 1 {
		probes[bits.TrailingZeros64(passed)].Maybe = true
	}
}

// A span is what some probes have in common. Nearly always all of them ask a tier, or none.
type span struct {
	least, most           ids.Need
	leastAfter, mostAfter uint64
}

func (p *Prober) take(probes []ids.Probe) span {
	s := span{probes[0].Need, probes[0].Need, probes[0].After, probes[0].After}
	for i := range probes {
		each := &probes[i]
		p.hashes[i], s.most = each.ID.Hi, s.most.With(each.Need)
		s.least = ids.Need{First: max(s.least.First, each.First), Last: min(s.least.Last, each.Last), Since: max(s.least.Since, each.Since)}
		s.leastAfter, s.mostAfter = min(s.leastAfter, each.After), max(s.mostAfter, each.After)
	}
	return s
}

// asking has a bit for each probe whose need a tier meets, and for those of them that don't know it to have no copy.
func (s *span) asking(t *Tier, probes []ids.Probe) (needing, asking uint64) {
	switch all := uint64(1)<<len(probes) - 1; {
	case !t.mayMeet(&s.most):
		return 0, 0
	case t.mayMeet(&s.least) && t.Through > s.mostAfter:
		return all, all
	case t.mayMeet(&s.least) && t.Through <= s.leastAfter:
		return all, 0
	}
	for i := range probes {
		if t.mayMeet(&probes[i].Need) {
			needing |= 1 << i
		}
		if t.Through > probes[i].After {
			asking |= 1 << i
		}
	}
	return needing, needing & asking
}

// ask has the batch ask a tier for some of the hashes. It returns those for which no filter is in RAM.
func (p *Prober) ask(t *Tier, hashes uint64) (unfiltered uint64) {
	if t.parts == 1 && t.from == 0 {
		return p.askFile(t.files[0], &p.hashes, hashes)
	}
	for ; hashes != 0; hashes &= hashes - 1 {
		i := bits.TrailingZeros64(hashes)
		f, place := t.fileOf(p.hashes[i])
		if f != nil {
			p.places[i] = place
			unfiltered |= p.askFile(f, &p.places, 1<<i)
		}
	}
	return unfiltered
}

func (p *Prober) askFile(f *file, keys *ribbon.Keys, which uint64) (unfiltered uint64) {
	filter := f.filter.Load()
	if filter == nil {
		return which
	}
	p.batch.Ask(filter, keys, which)
	return 0
}

// passing appends the tiers that may have a copy which one probe needs.
func (p *Prober) passing(dst, among Set, id event.Hash, need *ids.Need) Set {
	for some := range slices.Chunk(among, ribbon.MostKeys) {
		var passed uint64
		some[0].folder().probing.Add(1)
		for i, t := range some {
			if f, place := t.fileOf(id.Hi); f != nil && t.mayMeet(need) {
				p.places[i] = place
				passed |= p.askFile(f, &p.places, 1<<i)
			}
		}
		for passed |= p.batch.Finish(); passed != 0; passed &= passed - 1 {
			dst = append(dst, some[bits.TrailingZeros64(passed)])
		}
		some[0].folder().probing.Add(-1)
	}
	return dst
}

// NoteDemand tells the tiers how often a fold's rows have asked them. That is how an import of old events gets old filters
// back into RAM. Demand builds up while a good share of the rows ask a tier, and is halved by each fold in which they don't.
func (p *Prober) NoteDemand() {
	const goodShare = 64
	for i, t := range p.set {
		if p.asked[i]*goodShare > p.total {
			t.addDemand(p.asked[i])
		} else {
			t.demand.Store(t.demand.Load() / 2)
		}
	}
}

// NoteDemand is that of a Prober, for a job that asks every tier about so many ids.
func (s Set) NoteDemand(asked int) {
	for _, t := range s {
		t.addDemand(int64(asked))
	}
}

func (t *Tier) addDemand(asked int64) {
	const foldsToForget = 6
	t.demand.Store(min(t.demand.Load()+asked, t.readsForFilter()<<foldsToForget))
}

// readsForFilter returns how many reads of a page cost about as much as reading the tier's filters in sequence.
func (t *Tier) readsForFilter() int64 { return t.planeBytes()*periodPlanes/(4*pageSize) + 1 }
