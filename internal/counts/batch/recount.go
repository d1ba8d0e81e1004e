package batch

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A recount works out every key's buckets from the whole log, in order of key. It is the audit's second opinion,
// so it shares no deduplication or bucket code with the recompute.
//
// It holds a bounded number of copies. Each pass over the log takes the next range of (key, id) that fits.
type recount struct {
	Scope
	position uint64
	windows  tally.Windows

	held    []counted // the rest of this pass, sorted
	buffer  []counted
	from    place // where the next pass starts
	allRead bool
	ranked  []*feature.Fact
}

type place struct{ key, id event.Hash }

func (p place) compare(other place) int {
	if p.key != other.key {
		return p.key.Compare(other.key)
	}
	return p.id.Compare(other.id)
}

type counted struct {
	key  event.Hash
	fact feature.Fact
	slot uint8
}

func (c *counted) place() place { return place{c.key, c.fact.ID} }

// A bucketID names one of a key's buckets.
type bucketID struct {
	bit   uint8
	start int64
}

// peek returns the next copy, or nil after the last.
func (r *recount) peek() (*counted, error) {
	for len(r.held) == 0 && !r.allRead {
		if err := r.pass(); err != nil {
			return nil, err
		}
	}
	if len(r.held) == 0 {
		return nil, nil
	}
	return &r.held[0], nil
}

// pass reads the log. Whenever it holds too much, it lowers the end of its range and drops what lies beyond.
func (r *recount) pass() error {
	held, limit := r.buffer[:0], max(r.MaxCopies, 2)
	var end *place
	err := r.eachKey(1, r.position, func(_ uint64, family *feature.Family, e *event.Event) error {
		at := place{family.Key(e), e.Copy.ID()}
		if at.compare(r.from) < 0 || end != nil && at.compare(*end) >= 0 {
			return nil
		}
		if fact := family.Fact(e); e.Time >= r.windows.At(family, r.AsOf).Earliest(fact.Counts)-r.Defs.IDMemory {
			held = append(r.withRoom(held, limit), counted{at.key, fact, family.Slot})
		}
		if len(held) < limit {
			return nil
		}
		r.sort(held)
		if cut := held[len(held)*2/3].place(); cut == held[0].place() {
			limit *= 2 // one id fills the pass, and its copies must stay together
		} else {
			end = &cut
			held = held[:slices.IndexFunc(held, func(c counted) bool { return c.place() == cut })]
		}
		return nil
	})
	r.sort(held)
	r.held, r.buffer, r.allRead = held, held, end == nil
	if end != nil {
		r.from = *end
	}
	return err
}

// withRoom grows a full list in small steps. One long copy would hold up the garbage collector, and so requests.
func (r *recount) withRoom(copies []counted, limit int) []counted {
	if len(copies) < cap(copies) {
		return copies
	}
	grown := make([]counted, 0, min(2*len(copies)+1, limit))
	for chunk := range slices.Chunk(copies, stepSize) {
		grown = append(grown, chunk...)
		r.Pace()
	}
	return grown
}

func (r *recount) sort(copies []counted) {
	const comparisonsPerStep = 16 * stepSize
	comparisons := 0
	slices.SortFunc(copies, func(a, b counted) int {
		comparisons++
		if comparisons%comparisonsPerStep == 0 {
			r.Pace()
		}
		if a.key.Hi != b.key.Hi {
			return cmp.Compare(a.key.Hi, b.key.Hi)
		}
		return a.place().compare(b.place())
	})
}

// countKey consumes the copies of one key, and returns its buckets in scope.
func (r *recount) countKey(family *feature.Family, key event.Hash) (map[bucketID]tally.Total, error) {
	type memberID struct {
		bit    uint8
		member event.Hash
	}
	totals, latest := map[bucketID]tally.Total{}, map[memberID]int64{}
	add := func(f *feature.Feature, time int64, value tally.Total) {
		if id := (bucketID{f.Bit, f.BucketStart(time)}); r.covers(f, id.start) {
			total := totals[id]
			total.Merge(f.Kind, value)
			totals[id] = total
		}
	}
	next, err := r.peek()
	for ; next != nil && next.key == key; next, err = r.peek() {
		n := leading(r.held, func(a, b *counted) bool { return a.place() == b.place() })
		for _, f := range family.Features {
			r.eachEvent(r.held[:n], f, func(fact *feature.Fact) {
				if f.Kind != feature.Distinct {
					add(f, fact.Time, tally.Of(f, fact))
				} else if time, known := latest[memberID{f.Bit, fact.Member(f)}]; !known || fact.Time > time {
					latest[memberID{f.Bit, fact.Member(f)}] = fact.Time
				}
			})
		}
		r.held = r.held[n:]
	}
	for id, time := range latest {
		add(family.Features[id.bit], time, tally.Number(1))
	}
	return totals, err
}

// eachEvent visits the earliest copy of each event that one id's copies make on a feature, if it is in the window.
func (r *recount) eachEvent(copies []counted, f *feature.Feature, visit func(*feature.Fact)) {
	r.ranked = r.ranked[:0]
	for i := range copies {
		if copies[i].fact.Counts>>f.Bit&1 != 0 {
			r.ranked = append(r.ranked, &copies[i].fact)
		}
	}
	slices.SortFunc(r.ranked, func(a, b *feature.Fact) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), compareOperands(f, a, b))
	})
	start := r.windows.At(f.Family, r.AsOf).Starts[f.Bit]
	for i, fact := range r.ranked {
		if fact.Time >= start && (i == 0 || fact.Time-r.ranked[i-1].Time > r.Defs.IDMemory) {
			visit(fact)
		}
	}
}
