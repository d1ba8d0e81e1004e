package coldstore

import (
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/event"
)

// A router finds the filters to probe for a key with one search, however many segments there are.
// It cuts the keys into ranges wherever a section ends, and has a row for each range with a column for each segment.
type router struct {
	limits   []uint64 // the top 64 bits of each range's last key
	filters  []filter
	sections []*section // laid out like filters
	columns  int
}

func newRouter(segments []*segment) router {
	r := router{limits: []uint64{math.MaxUint64}, columns: len(segments)}
	for _, seg := range segments {
		for _, sec := range seg.sections[:len(seg.sections)-1] {
			r.limits = append(r.limits, sec.limit)
		}
	}
	slices.Sort(r.limits)
	for _, limit := range r.limits {
		for _, seg := range segments {
			sec := seg.sectionFor(limit)
			r.filters, r.sections = append(r.filters, sec.filter), append(r.sections, sec)
		}
	}
	return r
}

// row returns where a key's row starts. Its search has no branch to mispredict.
func (r *router) row(key event.Hash) int {
	at := 0
	for n := len(r.limits); n > 1; n -= n / 2 {
		_, below := bits.Sub64(r.limits[at+n/2-1], key.Hi, 0)
		at += n / 2 & -int(below)
	}
	return at * r.columns
}

func (r *router) filtersFor(key event.Hash) []filter { return r.filters[r.row(key):][:r.columns] }

func (r *router) sectionsFor(key event.Hash) []*section { return r.sections[r.row(key):][:r.columns] }

// next returns the first segment, not before from, that probably holds key, and its section. It returns nil if none does.
func (r *router) next(key event.Hash, d digest, from int) (int, *section) {
	row := r.row(key)
	for {
		from += firstMatch(r.filters[row+from:row+r.columns], d)
		if from == r.columns {
			return from, nil
		}
		if sec := r.sections[row+from]; key.Hi <= sec.limit {
			return from, sec
		}
		from++
	}
}
