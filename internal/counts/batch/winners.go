package batch

import (
	"cmp"
	"math"
	"slices"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

// A candidate is a copy in a recompute. One that the view had already has zero for index and order.
type candidate struct {
	tally.Copy
	index uint64 // of its log entry
	order uint32 // its place among the arrivals
	won   uint8  // the features whose buckets count it already
}

// appendCandidates appends the copies that the view had, and that haven't expired.
func appendCandidates(dst []candidate, had stored, keepFrom int64) []candidate {
	for ; len(had) > 0; had = had.rest() {
		if had.time() >= keepFrom {
			dst = append(dst, candidate{won: had[winsAt]})
			had.decode(&dst[len(dst)-1].Copy)
		}
	}
	return dst
}

// sortCopies sorts one id's copies by time, and keeps only the first logged of equal facts, and the first two of twins.
func sortCopies(copies []candidate) []candidate {
	slices.SortFunc(copies, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Counts, b.Counts),
			a.Operands[0].Compare(b.Operands[0]), a.Operands[1].Compare(b.Operands[1]), cmp.Compare(a.order, b.order))
	})
	kept := copies[:1]
	for _, c := range copies[1:] {
		last := len(kept) - 1
		if c.Fact != kept[last].Fact && (last == 0 || !c.Twin(&kept[last-1].Fact)) {
			kept = append(kept, c)
		}
	}
	return kept
}

// chooseWinners sets Wins on one id's copies. On each feature, copies that are each within the id memory of the
// one before are one event, and the first of them stands for it.
func (r *run) chooseWinners(copies []candidate) {
	for i := range copies {
		copies[i].Wins = 0
	}
	for _, f := range r.record.family.Features {
		ranking := r.rank(copies, f)
		for i, c := range ranking {
			if i == 0 || !tally.Near(ranking[i-1].Time, c.Time, r.Defs.IDMemory) {
				c.Wins |= 1 << f.Bit
			}
		}
		if f.Kind == feature.Distinct {
			r.noteCorrections(ranking, f)
		}
	}
}

// thin drops the redundant ones among an id's sorted copies.
func thin(copies []candidate, idMemory int64) []candidate {
	kept := copies[:1]
	for i := 1; i < len(copies); i++ {
		if i+1 == len(copies) || !copies[i].Redundant(&kept[len(kept)-1].Fact, &copies[i+1].Fact, idMemory) {
			kept = append(kept, copies[i])
		}
	}
	return kept
}

// rank returns the copies that a feature counts, by time, then by least amount or member, then in log order.
func (r *run) rank(copies []candidate, f *feature.Feature) []*candidate {
	r.ranking = r.ranking[:0]
	for i := range copies {
		if copies[i].Counts>>f.Bit&1 != 0 {
			r.ranking = append(r.ranking, &copies[i])
		}
	}
	slices.SortStableFunc(r.ranking, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), compareOperands(f, &a.Fact, &b.Fact), cmp.Compare(a.order, b.order))
	})
	return r.ranking
}

func compareOperands(f *feature.Feature, a, b *feature.Fact) int {
	switch f.Kind {
	case feature.Sum, feature.Max:
		return cmp.Compare(a.Amount(f), b.Amount(f))
	case feature.Distinct:
		return a.Member(f).Compare(b.Member(f))
	default:
		return 0
	}
}

// noteCorrections records each copy that ranks before one logged earlier. That depends on the log alone, and not
// on where recomputes fell, so replicas that have covered the same such copies hold the same correction.
func (r *run) noteCorrections(ranking []*candidate, f *feature.Feature) {
	if len(ranking) < 2 {
		return
	}
	last, mattersFrom := ranking[len(ranking)-1], firstUnlike(ranking, f)
	noted, firstLogged, corrected := &r.record.correction, last.order, false
	for _, c := range slices.Backward(ranking) {
		if c.order > firstLogged && c.order >= mattersFrom {
			*noted = correction{max(noted.index, c.index), max(noted.until, last.Time+f.Window+f.Bucket)}
			corrected = true
		}
		firstLogged = min(firstLogged, c.order)
	}
	for i, c := range ranking {
		if corrected && (i == 0 || c.Member(f) != ranking[i-1].Member(f)) {
			r.corrected = append(r.corrected, Member{r.record.family, f, r.record.key, c.Member(f)})
		}
	}
}

// firstUnlike returns the order of the first copy that brings a second member or bucket. Until then it makes no
// difference which copy wins, as with most retries.
func firstUnlike(copies []*candidate, f *feature.Feature) uint32 {
	first := slices.MinFunc(copies, func(a, b *candidate) int { return cmp.Compare(a.order, b.order) })
	order := uint32(math.MaxUint32)
	for _, c := range copies {
		if c.Member(f) != first.Member(f) || f.BucketStart(c.Time) != f.BucketStart(first.Time) {
			order = min(order, c.order)
		}
	}
	return order
}
