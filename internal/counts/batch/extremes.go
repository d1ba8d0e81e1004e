package batch

import (
	"slices"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// unsureBuckets visits the buckets that have lost their extreme, and reports whether there are any.
func (k *largeKey) unsureBuckets(visit func(*feature.Feature, *Bucket)) (found bool) {
	for i, f := range k.family.Features {
		if tally.Additive(f.Kind) {
			continue
		}
		for j := range k.features[i] {
			if b := &k.features[i][j]; b.unsure {
				visit(f, b)
				found = true
			}
		}
	}
	return found
}

// rescanExtremes finishes the large keys in which the event with a bucket's max, first or last time lost to an
// earlier copy. The runner-up isn't stored, so it comes from the log: one scan serves all such buckets.
func (r *run) rescanExtremes() error {
	if len(r.unsure) == 0 {
		return nil
	}
	from, keys := r.To, make(map[event.Hash]*largeKey, len(r.unsure))
	for _, k := range r.unsure {
		keys[k.key] = k
		k.unsureBuckets(func(_ *feature.Feature, b *Bucket) { from, b.Total = min(from, b.from), tally.Total{} })
	}
	r.out.order.sort(0, &r.pacer)
	r.record.source = overlay{r.base, &r.out}
	err := r.eachKey(max(from, 1), r.To, func(_ uint64, family *feature.Family, e *event.Event) error {
		if k := keys[family.Key(e)]; k != nil {
			return r.offerExtremes(k, family.Fact(e))
		}
		return nil
	})
	for _, k := range r.unsure {
		r.out.value = k.append(r.out.value)
		r.out.end(k.key, r.forgottenAt(k.family, k.newest), false)
	}
	return err
}

// offerExtremes merges a logged copy into the unsure buckets that it falls in, where it is a winner.
func (r *run) offerExtremes(k *largeKey, fact feature.Fact) (err error) {
	record := &r.record
	record.family, record.key, record.head, record.copies, record.shelf = k.family, k.key, k.head, k.copies, k.shelf
	record.index.loaded = false
	k.unsureBuckets(func(f *feature.Feature, b *Bucket) {
		merged := b.Total
		merged.Merge(f.Kind, tally.Of(f, &fact))
		if err != nil || fact.Counts>>f.Bit&1 == 0 || f.BucketStart(fact.Time) != b.Start || merged == b.Total {
			return
		}
		var copies []tally.Copy
		copies, err = record.AppendCopies(nil, fact.ID)
		if slices.ContainsFunc(copies, func(c tally.Copy) bool { return c.Fact == fact && c.Wins>>f.Bit&1 != 0 }) {
			b.Total = merged
		}
	})
	return err
}
