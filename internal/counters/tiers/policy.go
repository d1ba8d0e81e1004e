package tiers

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/ribbon"
	"example.com/velocity/internal/model/feature"
)

const (
	// A live event asks the tiers of periodsPerMemory periods, whose filters have periodPlanes. So 2.9% of new ids read one of them.
	periodsPerMemory = 7
	periodPlanes     = 8
	// mostKeysInFile take about 700 MB, and a few seconds to merge.
	mostKeysInFile = 1 << 26
	// With little memory, files are smaller, so that the filter which is being built is. That ends at mostParts in a tier.
	mostParts = 16
	// Within a period, leastMerged tiers or more are merged once the first is at most growth times the others together.
	// That trades the tiers which every id asks against how often it is written.
	leastMerged, growth = 4, 1
	// mostMerged bounds the buffers of a merge.
	mostMerged = 32
)

// A Policy decides which tiers are merged, and which filters are in RAM.
type Policy struct {
	// Period is the event time that a tier has in the end.
	Period int64
	// Room is the RAM for filters.
	Room int64
	// Horizon is a time before the as_of of every read, fold and audit that is yet to start.
	Horizon int64

	idMemory   int64
	keysInFile int64
	// unfilled are the versions whose groups are being backfilled. Those rows ask no tier from before, as long as none is merged with them.
	unfilled []uint32
}

// NewPolicy returns that for some definitions, and so much RAM for filters.
func NewPolicy(defs *feature.Set, room int64) Policy {
	p := Policy{Room: room, idMemory: defs.LongestIDMemory(), keysInFile: min(room/32+1, mostKeysInFile)}
	p.Period = max(p.idMemory, defs.Retention()/2)/periodsPerMemory + 1
	for m, _ := defs.Unfilled(); m != 0; m &= m - 1 {
		p.unfilled = append(p.unfilled, defs.Group(m.First()).Since)
	}
	return p
}

func (p *Policy) periodOf(t *Tier) int64 { return t.Clock / p.Period }

// together reports whether two neighbours may become one tier.
func (p *Policy) together(a, b *Tier) bool {
	return a.from == 0 && !a.growing() && p.periodOf(a) == p.periodOf(b) &&
		!slices.ContainsFunc(p.unfilled, func(since uint32) bool { return a.Version < since && since <= b.Version })
}

// Due returns the next step of merging some consecutive tiers, or nil. The youngest come first, so that none waits for more than one file of a long merge.
func (p *Policy) Due(s Set) *Merge {
	for end := len(s); end > 0; {
		start := end - 1
		if s[start].from > 0 {
			for !s[start].growing() {
				start--
			}
			return &Merge{Replaced: s[start:end], info: s[start].Info, layout: s[start].layout, horizon: p.Horizon}
		}
		for start > 0 && p.together(s[start-1], s[start]) {
			start--
		}
		if m := p.dueAmong(s, start, end); m != nil {
			return m
		}
		end = start
	}
	return nil
}

// dueAmong takes the tiers of a set that may all become one.
func (p *Policy) dueAmong(s Set, start, end int) *Merge {
	start = max(start, end-mostMerged)
	if p.periodOf(s[end-1]) < p.periodOf(s[len(s)-1]) {
		return p.merge(s[start:end], periodPlanes)
	}
	first, later := end, int64(0)
	for i := end - 1; i >= start; i-- {
		if end-i >= leastMerged && s[i].counts.Entries <= growth*later {
			first = i
		}
		later += s[i].counts.Entries
	}
	if first == end {
		return nil
	}
	began := s[first].First
	if first > 0 {
		began = max(began, s[first-1].Clock)
	}
	// A small filter is asked as often as a large one, so each halving of the time gets another plane.
	halvings := bits.Len64(uint64(p.Period / max(s[end-1].Clock-began, 1)))
	return p.merge(s[first:end], min(periodPlanes+halvings, ribbon.MostPlanes))
}

func (p *Policy) merge(some Set, planes int) *Merge {
	var all Counts
	for _, t := range some {
		all.add(t.counts)
	}
	info := some.whole()
	most := all.without(info.Departures.gone(p.Horizon))
	if len(some) == 1 && (all.Entries-most.Entries)*worthShedding <= all.Entries {
		return nil
	}
	parts := max(min(most.Keys/p.keysInFile, mostParts), most.Keys/mostKeysInFile) + 1
	return &Merge{Replaced: some, info: info, layout: newLayout(info, most, uint64(parts), planes), horizon: p.Horizon}
}
