package coldstore

import (
	"math"

	"example.com/velocity/internal/event"
)

const (
	// maxSegments is how many filters a read from the disk may probe before compaction is due.
	maxSegments = 16
	// maxDeadShare bounds shadowed and expired entries, and with them the RAM and disk that a live key costs.
	maxDeadShare = 0.25
	// leastGain is the share of those that a merge for their sake must drop.
	leastGain = 0.4
)

// A census says, for each segment's sampled keys, which is the nearest newer segment that seems to have the key, or -1.
type census [][]int

func (v *Version) takeCensus() census {
	c := make(census, len(v.segments))
	for i, seg := range v.segments {
		c[i] = make([]int, len(seg.sample))
		for n, k := range seg.sample {
			newer, d := v.router.filtersFor(k.key)[:i], digestOf(k.key)
			c[i][n] = -1
			for at := firstMatch(newer, d); at < i; at += 1 + firstMatch(newer[at+1:], d) {
				c[i][n] = at
			}
		}
	}
	return c
}

func (v *Version) entries(from, to int) (total float64) {
	for _, seg := range v.segments[from:to] {
		total += float64(seg.entries)
	}
	return total
}

// survivors estimates how many entries a merge of some segments would keep.
func (v *Version) survivors(from, to int, horizon expiry) (total float64) {
	for i := from; i < to; i++ {
		seg, kept := v.segments[i], 0.0
		for n, k := range seg.sample {
			if v.census[i][n] < from && (k.expires >= horizon || v.heldFrom(to, k.key)) {
				kept++
			}
		}
		unmatched := math.Pow(1-falseMatchRate, float64(i-from)) // filters make some live keys seem shadowed
		total += float64(seg.entries) * min(kept/float64(len(seg.sample))/unmatched, 1)
	}
	return total
}

// heldFrom reports whether a segment from some on may have a key. Dropping a newer value could then uncover that one.
func (v *Version) heldFrom(first int, key event.Hash) bool {
	_, older := v.router.next(key, digestOf(key), first)
	return older != nil
}

// excess estimates the shadowed and expired entries, if they are too many. Otherwise it returns 0.
func (v *Version) excess(horizon expiry) float64 {
	all := v.entries(0, len(v.segments))
	if dead := all - v.survivors(0, len(v.segments), horizon); dead > all*maxDeadShare {
		return dead
	}
	return 0
}

func (v *Version) needsMerge(horizon expiry) bool {
	return len(v.segments) > maxSegments || v.excess(horizon) > 0
}

// plan returns the range of segments to merge, when a merge is due.
func (v *Version) plan(horizon expiry) (from, to int) {
	if dead := v.excess(horizon); dead > 0 {
		return v.deadestRun(dead*leastGain, horizon)
	}
	sizes := make([]int64, len(v.segments))
	for i, seg := range v.segments {
		sizes[i] = seg.size()
	}
	return evenestRun(sizes)
}

// deadestRun returns the run of neighbours whose merge drops the largest share of its entries, and at least so many.
// Keys that are rewritten all the time die in young segments, and this leaves the large old ones alone.
func (v *Version) deadestRun(atLeast float64, horizon expiry) (from, to int) {
	var best float64
	for i := range v.segments {
		for j := i + 1; j <= len(v.segments); j++ {
			all := v.entries(i, j)
			if dropped := all - v.survivors(i, j, horizon); dropped >= atLeast && dropped/all > best {
				from, to, best = i, j, dropped/all
			}
		}
	}
	return from, to
}

// evenestRun returns the run of neighbours whose merge multiplies the size of its largest member the most.
// The more a byte's segment grows each time it is rewritten, the fewer times that happens.
func evenestRun(sizes []int64) (from, to int) {
	var best float64
	for i := range sizes {
		total, largest := sizes[i], sizes[i]
		for j := i + 1; j < len(sizes); j++ {
			total, largest = total+sizes[j], max(largest, sizes[j])
			if growth := float64(total) / float64(largest); growth > best {
				from, to, best = i, j+1, growth
			}
		}
	}
	return from, to
}
