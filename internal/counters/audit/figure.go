package audit

import (
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A figure is a bucket's value in 128 bits, so that no sum wraps. That of a bucket without events is zero.
type figure struct{ low, high uint64 }

func number(v int64) figure { return figure{uint64(v), uint64(v >> 63)} }

// extreme returns the figure of a max, first_seen or last_seen, which isn't zero whatever its value.
func extreme(v int64) figure { return figure{uint64(v), 1} }

// isExtreme, like the rest of the audit, names the kinds itself, so that a mistake in their table shows as a difference.
func isExtreme(f *feature.Feature) bool {
	return f.Kind == feature.Max || f.Kind == feature.Min || f.Kind == feature.FirstSeen || f.Kind == feature.LastSeen
}

func isRecent(f *feature.Feature) bool { return f.Kind == feature.Last || f.Kind == feature.Same }

// recent returns what one of the newest events of a last or a same adds to its bucket: 1, and a checksum in the upper half.
func recent(e record.Entry) figure {
	return figure{1, event.Hash{Hi: e.ID}.Combine(event.Hash{Hi: uint64(e.Time)}).Combine(event.Hash{Hi: uint64(e.Value)}).Hi}
}

// statistic returns the figure of an avg or a stddev: a checksum of its parts, which adds up as they do.
func statistic(count, sum, squares figure) figure {
	return count.plus(sum.plus(squares.times(spread)).times(spread))
}

func square(v int64) figure {
	high, low := bits.Mul64(uint64(max(v, -v)), uint64(max(v, -v)))
	return figure{low, high}
}

func figureOf(b *record.Bucket) (total figure) {
	switch {
	case b.Recent != nil:
		for _, e := range *b.Recent {
			total = total.plus(recent(e))
		}
		return total
	case b.Powers != nil:
		of := func(i int) figure { return figure{uint64(b.Powers[i].Low), uint64(b.Powers[i].High)} }
		return statistic(of(0), of(1), of(2))
	case b.Overflow:
		return figure{uint64(b.Low), uint64(b.High)}
	case isExtreme(b.Feature):
		return extreme(b.Value)
	}
	return number(b.Value)
}

func (a figure) plus(b figure) figure {
	low, carry := bits.Add64(a.low, b.low, 0)
	return figure{low, a.high + b.high + carry}
}

func (a figure) minus(b figure) figure {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	return figure{low, a.high - b.high - borrow}
}

func (a figure) times(n uint64) figure {
	high, low := bits.Mul64(a.low, n)
	return figure{low, high + a.high*n}
}

// A place is one bucket of one feature and key.
type place struct {
	key       event.Hash
	start     int64
	slot, bit uint8
}

func placeOf(key event.Hash, f *feature.Feature, start int64) place {
	return place{key, start, f.Slot, f.Bit}
}

func (p place) hash() event.Hash {
	return p.key.Combine(event.Hash{Hi: uint64(p.start), Lo: uint32(p.bit)}).Combine(event.Hash{})
}

// weight is an odd hash that costs much less.
func (p place) weight() uint64 {
	high, low := bits.Mul64(p.key.Hi+(uint64(p.start)*feature.GroupSize+uint64(p.bit))*spread, spread^uint64(p.key.Lo))
	high, low = bits.Mul64(high^low, spread)
	return high ^ low | 1
}

func (p place) feature(defs *feature.Set) *feature.Feature {
	return defs.Group(p.slot).Features[p.bit]
}
