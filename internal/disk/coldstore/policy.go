package coldstore

const (
	// maxSegments is how many filters a read may probe before compaction is due.
	maxSegments = 10
	// maxDeadPercent bounds shadowed and expired entries, and with them the RAM and disk that a live key costs.
	maxDeadPercent = 30
)

// A census estimates how many entries of a version are alive, from each segment's sample.
type census []struct {
	entries  int64
	sampled  int
	expiries []expiry // of the sampled keys that no newer segment shadows
}

func (v *Version) takeCensus() census {
	c := make(census, len(v.segments))
	for i, seg := range v.segments {
		c[i].entries, c[i].sampled = seg.entries, len(seg.sample)
		for _, k := range seg.sample {
			if newest, _ := v.router.next(k.key, digestOf(k.key), 0); newest == i {
				c[i].expiries = append(c[i].expiries, k.expires)
			}
		}
	}
	return c
}

func (c census) alive(horizon expiry) (entries int64) {
	for _, seg := range c {
		var alive int64
		for _, expires := range seg.expiries {
			if expires >= horizon {
				alive++
			}
		}
		entries += seg.entries * alive / int64(seg.sampled)
	}
	return entries
}

func (c census) tooMuchDead(horizon expiry) bool {
	var total int64
	for _, seg := range c {
		total += seg.entries
	}
	return (total-c.alive(horizon))*100 > total*maxDeadPercent
}

// plan returns the range of the version's segments to merge, which is empty if no compaction is due.
func (v *Version) plan(horizon expiry) (from, to int) {
	if v.census.tooMuchDead(horizon) {
		return 0, len(v.segments)
	}
	if len(v.segments) <= maxSegments {
		return 0, 0
	}
	sizes := make([]int64, len(v.segments))
	for i, seg := range v.segments {
		sizes[i] = seg.size()
	}
	return evenestRun(sizes)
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
