package offheap

import "slices"

// gaps lists the free runs of pages, in order. No two are neighbours.
type gaps []run

type run struct{ first, end int }

// take cuts pages from the lowest run that has them. That packs long-lived tables together, and keeps long runs whole.
func (g *gaps) take(pages int) (first int, found bool) {
	i := slices.IndexFunc(*g, func(r run) bool { return r.end-r.first >= pages })
	if i < 0 {
		return 0, false
	}
	r := &(*g)[i]
	first = r.first
	r.first += pages
	if r.first == r.end {
		*g = slices.Delete(*g, i, i+1)
	}
	return first, true
}

// give frees a range of pages, and joins it to its free neighbours.
func (g *gaps) give(first, pages int) {
	freed := run{first, first + pages}
	from, _ := slices.BinarySearchFunc(*g, first, func(r run, first int) int { return r.first - first })
	to := from
	if from > 0 && (*g)[from-1].end == freed.first {
		from--
		freed.first = (*g)[from].first
	}
	if to < len(*g) && (*g)[to].first == freed.end {
		freed.end = (*g)[to].end
		to++
	}
	*g = slices.Replace(*g, from, to, freed)
}

// aligned counts the free ranges of so many pages that start at a multiple of that, and returns the start of the last.
func (g *gaps) aligned(pages int) (count, last int) {
	for _, r := range *g {
		if within := r.end/pages - (r.first+pages-1)/pages; within > 0 {
			count, last = count+within, (r.end/pages-1)*pages
		}
	}
	return count, last
}

// cut takes a range of pages that is free.
func (g *gaps) cut(first, pages int) {
	i := slices.IndexFunc(*g, func(r run) bool { return r.end > first })
	left := slices.DeleteFunc([]run{{(*g)[i].first, first}, {first + pages, (*g)[i].end}}, func(r run) bool { return r.first == r.end })
	*g = slices.Replace(*g, i, i+1, left...)
}
