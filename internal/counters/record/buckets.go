package record

import "example.com/velocity/internal/model/feature"

// A Bucket is one feature's figure for one stretch of time. That of a distinct feature is the members last seen in it.
type Bucket struct {
	Feature  *feature.Feature
	Start    int64
	Value    int64
	Overflow bool // the sum needs more than 64 bits, and Value is zero
	Unsure   bool // as for a Ranking, and Value is only a bound. An exact run has such a bucket only by a Doubt
	// Low and High are the two halves of a sum that overflows.
	Low, High int64
	Powers    *Powers // of an avg or a stddev, whose Value is the bucket's own
	// Recent has those of the newest events of a last or a same that are in the bucket, newest first.
	// The Value of a last is that of the first of them, and the Value of a same is their number.
	Recent *[]Entry
}

// AppendBuckets appends the buckets of a key's record that a read as of some time counts, by feature and then by time.
// It leaves out counts and sums of zero. Those of a resettable feature are its steps, whether they are cleared or not.
func (x *Editor) AppendBuckets(dst []Bucket, record []byte, shape *Shape, asOf int64) []Bucket {
	if shape.IsStep() {
		return x.appendMilliseconds(dst, record, shape, asOf)
	}
	return x.appendBuckets(dst, record, shape, asOf)
}

func (x *Editor) appendBuckets(dst []Bucket, record []byte, shape *Shape, asOf int64) []Bucket {
	newest, rest := x.seriesOf(record, shape, asOf, &x.room[0])
	var limbs [momentLimbs][]cell
	for i := range shape.series {
		s := &shape.series[i]
		var body []byte
		body, rest = nextSeries(rest)
		if s.holds == recentEvents {
			dst = s.appendRecentBuckets(dst, shape.Group.Features[s.bit], recentsIn(body), s.start(s.first(seconds(asOf))))
			continue
		} else if !s.additive() {
			x.rankings = s.appendRankings(x.rankings[:0], body, s.bucketOf(seconds(newest)), s.first(seconds(asOf)))
			dst = s.appendBest(dst, shape.Group.Features[s.bit], x.rankings)
			continue
		}
		if s.limb == 0 {
			x.earlier = x.earlier[:0]
		}
		start := len(x.earlier)
		x.earlier = appendCells(x.earlier, body, s.bucketOf(shape.tick(newest)), s.first(seconds(asOf)))
		limbs[s.limb] = x.earlier[start:]
		if all := limbsOf(s.kind); all == 1 {
			dst = s.appendPlain(dst, shape.Group.Features[s.bit], x.earlier)
		} else if s.limb == all-1 {
			dst = s.appendSums(dst, shape.Group.Features[s.bit], limbs[:all])
		}
	}
	return dst
}

func (s *series) appendPlain(dst []Bucket, f *feature.Feature, cells []cell) []Bucket {
	for _, c := range cells {
		dst = append(dst, Bucket{Feature: f, Start: s.start(c.bucket), Value: c.value})
	}
	return dst
}

func (s *series) appendBest(dst []Bucket, f *feature.Feature, rankings []Ranking) []Bucket {
	for i := range rankings {
		if r := &rankings[i]; !r.vacant() {
			dst = append(dst, Bucket{Feature: f, Start: s.start(r.bucket), Value: r.best(), Unsure: r.Unsure()})
		}
	}
	return dst
}

func (s *series) appendSums(dst []Bucket, f *feature.Feature, limbs [][]cell) []Bucket {
	const none = 1<<32 - 1
	for {
		oldest := uint32(none)
		for _, cells := range limbs {
			if len(cells) > 0 {
				oldest = min(oldest, cells[0].bucket)
			}
		}
		if oldest == none {
			return dst
		}
		var parts moments
		for n, cells := range limbs {
			if len(cells) > 0 && cells[0].bucket == oldest {
				parts[n], limbs[n] = cells[0].value, cells[1:]
			}
		}
		if s.kind.IsStatistic() {
			dst = append(dst, parts.bucket(f, s.start(oldest)))
		} else if low, high := wideSum(parts[:sumLimbs]); high != low>>63 {
			dst = append(dst, Bucket{Feature: f, Start: s.start(oldest), Overflow: true, Low: low, High: high})
		} else if low != 0 {
			dst = append(dst, Bucket{Feature: f, Start: s.start(oldest), Value: low})
		}
	}
}
