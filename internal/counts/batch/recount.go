package batch

import (
	"cmp"
	"slices"
	"unsafe"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

const (
	copySize   = int64(unsafe.Sizeof(counted{}) + 2*unsafe.Sizeof(tag{}))
	sampleSize = 256
)

// A recount works out every key's buckets from the whole log, in order of key. It is the audit's second opinion,
// so it shares no deduplication or bucket code with the recompute.
//
// It holds a bounded number of copies. Each pass over the log takes the next range of (key, id) that fits.
type recount struct {
	Scope
	pacer
	position uint64
	windows  tally.Windows

	held    table.Arena[counted] // which the caller must free
	count   table.Ref            // of those, in this pass
	order   tagList
	rest    []tag // of this pass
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

func (r *recount) at(t tag) *counted { return r.held.At(table.Ref(t.item)) }

// peek returns the next copy, or nil after the last.
func (r *recount) peek() (*counted, error) {
	for len(r.rest) == 0 && !r.allRead {
		if err := r.pass(); err != nil {
			return nil, err
		}
	}
	if len(r.rest) == 0 {
		return nil, nil
	}
	return r.at(r.rest[0]), nil
}

// pass reads the log. Whenever it holds too much, it lowers the end of its range and drops what lies beyond.
func (r *recount) pass() error {
	var end *place
	r.count = 0
	least := table.Ref(2)
	err := r.eachKey(1, r.position, func(_ uint64, family *feature.Family, e *event.Event) error {
		at := place{family.Key(e), e.Copy.ID()}
		if at.compare(r.from) < 0 || end != nil && at.compare(*end) >= 0 {
			return nil
		}
		if fact := family.Fact(e); e.Time >= r.windows.At(family, r.AsOf).Earliest(fact.Counts)-r.Defs.IDMemory {
			r.hold(counted{at.key, fact, family.Slot})
		}
		if r.count < least || int64(r.count)*copySize < r.Memory() {
			return nil
		}
		if cut, found := r.chooseCut(); found {
			end = &cut
			r.dropFrom(cut)
		} else {
			least = 2 * r.count // one id fills the pass, and its copies must stay together
		}
		return nil
	})
	r.sort()
	r.allRead = end == nil
	if end != nil {
		r.from = *end
	}
	return err
}

func (r *recount) hold(c counted) {
	r.count++
	if r.count > r.held.Last() {
		r.held.New()
	}
	*r.held.At(r.count) = c
}

// chooseCut returns a place that has most of the held copies before it, going by a sample.
func (r *recount) chooseCut() (cut place, found bool) {
	var sample []place
	for i := table.Ref(1); i <= r.count; i += 1 + r.count/sampleSize {
		sample = append(sample, r.held.At(i).place())
	}
	slices.SortFunc(sample, place.compare)
	cut = sample[len(sample)*3/4]
	return cut, cut != sample[0]
}

func (r *recount) dropFrom(cut place) {
	had := r.count
	r.count = 0
	for i := table.Ref(1); i <= had; i++ {
		if c := r.held.At(i); c.place().compare(cut) < 0 {
			r.hold(*c)
		}
		r.skimmed(4)
	}
}

// sort sets rest to the held copies. They are in order of key, and then of id, which is their tags' hash.
func (r *recount) sort() {
	r.order.reset(int(r.count))
	for i := table.Ref(1); i <= r.count; i++ {
		r.order.add(r.held.At(i).key, uint32(i))
		r.skimmed(4)
	}
	r.order.sort(0, &r.pacer)
	r.rest = r.order.tags
	for rest := r.rest; len(rest) > 0; {
		key := rest[:r.alike(rest)]
		for i := range key {
			key[i].rehash(r.at(key[i]).fact.ID)
			r.did(1)
		}
		r.order.sortBin(key, 0, &r.pacer)
		rest = rest[len(key):]
	}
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
		n := 1
		for n < len(r.rest) && sameHash(&r.rest[0], &r.rest[n]) && r.at(r.rest[n]).key == key {
			n++
		}
		for _, f := range family.Features {
			r.eachEvent(r.rest[:n], f, func(fact *feature.Fact) {
				if f.Kind != feature.Distinct {
					add(f, fact.Time, tally.Of(f, fact))
				} else if time, known := latest[memberID{f.Bit, fact.Member(f)}]; !known || fact.Time > time {
					latest[memberID{f.Bit, fact.Member(f)}] = fact.Time
				}
			})
		}
		r.rest = r.rest[n:]
		r.did(n)
	}
	for id, time := range latest {
		add(family.Features[id.bit], time, tally.Number(1))
		r.skimmed(4)
	}
	return totals, err
}

// eachEvent visits the earliest copy of each event that one id's copies make on a feature, if it is in the window.
func (r *recount) eachEvent(copies []tag, f *feature.Feature, visit func(*feature.Fact)) {
	r.ranked = r.ranked[:0]
	for _, t := range copies {
		if fact := &r.at(t).fact; fact.Counts>>f.Bit&1 != 0 {
			r.ranked = append(r.ranked, fact)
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
