package record

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// Values are a key's figures, by feature bit. A first_seen or last_seen is an event time.
type Values struct {
	Numbers [feature.GroupSize]int64
	// Those numbers are zero. A feature is Unsure if its Shortlist has lost the events that it needs.
	// A same is Empty if it has no member to compare.
	Empty, Overflow, Unsure uint8
}

// Take copies some features from other values.
func (v *Values) Take(other *Values, features uint8) {
	for m := features; m != 0; m &= m - 1 {
		v.Numbers[bits.TrailingZeros8(m)] = other.Numbers[bits.TrailingZeros8(m)]
	}
	v.Empty = v.Empty&^features | other.Empty&features
	v.Overflow = v.Overflow&^features | other.Overflow&features
	v.Unsure = v.Unsure&^features | other.Unsure&features
}

// DoubtForgotten marks as Unsure each lifetime max or min that an event which the log has forgotten may beat.
// That is so once a correction has taken it below the bound of those events. It follows all other changes to the values.
func (v *Values) DoubtForgotten(shape *Shape) {
	for m := shape.Bounded &^ (v.Empty >> 1); m != 0; m &= m - 1 {
		bit := bits.TrailingZeros8(m)
		f := shape.Group.Features[bit]
		if (v.Empty|v.Unsure>>1)>>bit&1 != 0 || Order(f, Entry{Value: v.Numbers[f.Carried.Bit]}, Entry{Value: v.Numbers[bit]}) < 0 {
			v.Numbers[bit], v.Empty, v.Unsure = 0, v.Empty&^(1<<bit), v.Unsure|1<<bit
		}
	}
}

// Read works out a key's figures. The features of unseen also count that event, a distinct one as one more member.
// With its Undo set, they leave out an event that they count.
func (x *Editor) Read(v *Values, record []byte, shape *Shape, asOf int64, unseen *Edit) {
	newest, rest, single := split(record)
	if e := &x.parts[0].single; single && unseen.Features == 0 {
		shape.readSingle(e, newest, rest)
		v.setSingle(shape, e, e.Features&^shape.Before(newest, asOf))
		return
	} else if single {
		newest, rest = x.seriesOf(record, shape, asOf, &x.room[0])
	}
	tick, second := seconds(newest), seconds(asOf)
	v.Empty, v.Overflow, v.Unsure = 0, 0, 0
	for i := range shape.series {
		s := &shape.series[i]
		var body []byte
		body, rest = nextSeries(rest)
		if s.holds == recentEvents {
			x.readRecent(v, s, body, s.start(s.first(second)), unseen)
			continue
		} else if !s.additive() {
			v.setExtreme(s, x.bestWith(s, body, s.bucketOf(tick), s.first(second), unseen))
			continue
		}
		if x.totals[i] = 0; len(body) > 0 {
			x.totals[i] = totalOf(body, s.bucketOf(tick), s.first(second))
		}
		if unseen.Features>>s.bit&1 != 0 {
			x.totals[i] += s.value(unseen)
		}
	}
	x.setTotals(v, shape)
}

// setTotals works out the features that add up, from the totals of their series.
func (x *Editor) setTotals(v *Values, shape *Shape) {
	for i := 0; i < len(shape.series); i++ {
		switch s := &shape.series[i]; {
		case s.kind == feature.Sum:
			v.setSum(s.bit, (*[sumLimbs]int64)(x.totals[i:]))
			i += sumLimbs - 1
		case shape.counts>>s.bit&1 != 0:
			v.Numbers[s.bit%feature.GroupSize] = x.totals[i]
		case s.additive():
			v.setStatistic(s, x.totals[i:])
			i += int(limbsOf(s.kind)) - 1
		}
	}
}

func (v *Values) setSum(bit uint8, limbs *[sumLimbs]int64) {
	var overflows bool
	v.Overflow &^= 1 << bit
	if v.Numbers[bit%feature.GroupSize], overflows = joinLimbs(limbs); overflows {
		v.Overflow |= 1 << bit
	}
}

// setSingle gives the values of one event, which some features count.
func (v *Values) setSingle(shape *Shape, e *Edit, features uint8) {
	*v = Values{Empty: shape.nullable &^ features}
	for m := features & shape.counts; m != 0; m &= m - 1 {
		v.Numbers[bits.TrailingZeros8(m)%feature.GroupSize] = 1
	}
	for m := features & (shape.amounts | shape.times); m != 0; m &= m - 1 {
		switch bit := bits.TrailingZeros8(m) % feature.GroupSize; {
		case shape.times>>bit&1 != 0:
			v.Numbers[bit] = e.Time
		default:
			v.Numbers[bit] = e.Amounts[shape.OfAmount[1]>>bit&1]
		}
	}
}

func (s *series) bestOf(rankings []Ranking) Ranking {
	all := s.newRanking(0)
	for i := range rankings {
		// A bucket that is unsure matters only if its bound beats all that is known.
		if r := &rankings[i]; !r.vacant() && (all.vacant() || r.scores[0] > all.scores[0] || r.scores[0] == all.scores[0] && all.Unsure()) {
			all = *r
		}
	}
	return all
}

// bestWith is bestIn with an unseen event.
func (x *Editor) bestWith(s *series, body []byte, now, first uint32, unseen *Edit) Ranking {
	changes := unseen.Features>>s.bit&1 != 0
	if changes && unseen.Undo {
		x.room[1] = s.appendWithout(x.room[1][:0], body, now, now, first, unseen)
		body = x.room[1]
	}
	best := s.bestIn(body, now, first)
	if changes && !unseen.Undo {
		best.Add(s.value(unseen))
	}
	return best
}

func (v *Values) setExtreme(s *series, all Ranking) {
	switch v.Numbers[s.bit] = 0; {
	case all.vacant():
		v.Empty |= 1 << s.bit
	case all.Unsure():
		v.Unsure |= 1 << s.bit
	default:
		v.Numbers[s.bit] = all.best()
	}
}

func joinLimbs(limbs *[sumLimbs]int64) (sum int64, overflows bool) {
	if limbs[1]|limbs[2] == 0 {
		return limbs[0], false
	}
	low, high := wideSum(limbs[:])
	if high != low>>63 {
		return 0, true
	}
	return low, false
}

// wideSum returns the two halves of a sum of 128 bits.
func wideSum(limbs []int64) (low, high int64) {
	for _, value := range slices.Backward(limbs) {
		sum, carry := bits.Add64(uint64(low)<<limbBits, uint64(value), 0)
		low, high = int64(sum), high<<limbBits+int64(uint64(low)>>(64-limbBits))+value>>63+int64(carry)
	}
	return low, high
}

// Beating returns the extremes whose values are better than an edit's, and so the same without it.
func (s *Shape) Beating(v *Values, e *Edit) (features uint8) {
	for i := range s.series {
		if each := &s.series[i]; s.Extremes>>each.bit&1 != 0 {
			order := each.newRanking(0)
			if order.Order(v.Numbers[each.bit], each.value(e)) < 0 {
				features |= 1 << each.bit
			}
		}
	}
	return features &^ (v.Empty | v.Unsure)
}

// SurelyHolds is a quick test that Before returns none. It may also be false when that does.
func (s *Shape) SurelyHolds(time, asOf int64) bool { return time >= asOf-s.shortest }

// Before returns the features whose windows, as of some time, start after an event's.
func (s *Shape) Before(time, asOf int64) (features uint8) {
	if s.SurelyHolds(time, asOf) {
		return 0
	}
	return s.windowsAfter(seconds(time), seconds(asOf))
}

// Reaching returns the features whose windows have a record's newest event or trace. It is for a key that has been erased, or a member.
// Neither has an event of the time zero that counts, so that time stands for a record without any.
func (s *Shape) Reaching(record []byte, asOf int64) (features uint8) {
	if Newest(record) == 0 {
		return 0
	}
	return s.Features() &^ s.Before(Newest(record), asOf)
}

func (s *Shape) windowsAfter(second, asOfSecond uint32) (features uint8) {
	for i := range s.series {
		if each := &s.series[i]; each.bucketOf(second) < each.first(asOfSecond) {
			features |= 1 << each.bit
		}
	}
	return features
}
