package record

import "example.com/velocity/internal/model/feature"

// An Edit is what one event does to one record.
type Edit struct {
	Time int64
	// Features count the event, a distinct one as a new member.
	Features uint8
	Undo     bool
	Amounts  [feature.MaxOperands]int64
	// Moved has a bit for each other distinct feature in which the event changes a member's newest bucket.
	Moved uint8
	Moves [feature.FamilySize]Move
}

// A Move is a member's newest bucket before and after an event. Zero is none.
type Move struct{ From, To uint32 }

// Set makes the edit that of a change, with no moves yet.
func (e *Edit) Set(c *Change) {
	e.Time, e.Features, e.Undo, e.Moved = c.Time, c.Features, c.Undo, 0
	for i := range c.Operands {
		e.Amounts[i] = int64(c.Operands[i].Hi)
	}
}

// Move has a distinct feature go by what the event did to its member, instead of counting a new one.
func (e *Edit) Move(bit uint8, m Move) {
	if e.Features &^= 1 << bit; m.From != m.To {
		e.Moved |= 1 << bit
		e.Moves[bit] = m
	}
}

// value returns what an edit that the series' feature counts puts in its bucket.
func (s *series) value(e *Edit) (value int64) {
	switch s.kind.Input() {
	case feature.OfEvents, feature.OfMembers:
		value = 1
	case feature.OfAmounts:
		switch amount := e.Amounts[s.operand]; {
		case s.kind.IsExtreme():
			return amount
		case s.kind.IsStatistic():
			value = momentLimb(amount, s.limb)
		default:
			value = limb(amount, s.limb)
		}
	case feature.OfTimes:
		return e.Time
	}
	if e.Undo {
		return -value
	}
	return value
}

// limb returns one of the parts that add up to an amount, each shifted by limbBits more. All have the amount's sign.
func limb(amount int64, n uint8) int64 { return amount / (1 << (n * limbBits)) % (1 << limbBits) }

// An Editor writes records. It only holds scratch space, and the zero value is ready.
//
// Each method appends its result to dst, which must not overlap its input, and leaves out the buckets that no read as of
// the horizon or later counts.
type Editor struct {
	earlier, later, merged []cell
	rankings               [3][]Ranking
	single                 Edit
	moments                moments
	room                   [2][]byte
	pages                  []page
	whole                  [1]page
}

// Apply appends a record with an edit made. The record may be empty, or have other bytes after it.
func (x *Editor) Apply(dst, record []byte, shape *Shape, e *Edit, horizon int64) []byte {
	if len(record) == 0 && shape.standsAlone(e) {
		return appendSingle(dst, shape, e)
	}
	was, series := x.seriesOf(record, shape, horizon, &x.room[0])
	return x.appendSeries(appendHead(dst, shape, max(was, e.Time)&^singleBit), series, was, shape, e, horizon)
}

// appendSeries appends the series of a record whose newest event was at some time, with an edit made.
func (x *Editor) appendSeries(dst, rest []byte, was int64, shape *Shape, e *Edit, horizon int64) []byte {
	wasSecond, newestSecond, second, horizonSecond := shape.tick(was), shape.tick(max(was, e.Time)), shape.tick(e.Time), seconds(horizon)
	for i := range shape.series {
		s := &shape.series[i]
		var body []byte
		body, rest = nextSeries(rest)
		change, left := cell{bucket: s.bucketOf(second)}, uint32(0)
		changes := e.Features>>s.bit&1 != 0
		first := s.slidingFirst(horizonSecond)
		if s.irregular != nil {
			first = s.first(horizonSecond)
		}
		switch {
		case s.kind == feature.Distinct && e.Moved>>s.bit&1 != 0:
			change, left, changes = cell{bucket: e.Moves[s.bit].To, value: 1}, e.Moves[s.bit].From, true
		case changes:
			change.value = s.value(e)
		case len(body) == 0:
			dst = append(dst, 0)
			continue
		}
		if changes = changes && change.bucket >= max(first, 1); !changes {
			change.value = 0
		}
		leaves := left >= max(first, 1)
		start, then, now, done := len(dst), s.bucketOf(wasSecond), s.bucketOf(newestSecond), false
		dst = append(dst, 0)
		if !s.additive() {
			dst, done = s.appendExtremes(dst, x.edited(s, s.appendRankings(x.rankings[0][:0], body, then, first), e, changes), now), true
		} else if !leaves {
			var t totals
			t.decode(body, then, first)
			dst, done = t.appendWith(dst, now, change.bucket, change.value)
		}
		if !done {
			x.earlier = appendCells(x.earlier[:0], body, then, first)
			if changes {
				x.earlier = addCell(x.earlier, change)
			}
			if leaves {
				x.earlier = addCell(x.earlier, cell{bucket: left, value: -1})
			}
			dst = appendBody(dst, x.earlier, now)
		}
		dst = endSeries(dst, start)
	}
	return dst
}

// edited returns an extreme's rankings, with an edit made if it changes them.
func (x *Editor) edited(s *series, rankings []Ranking, e *Edit, changes bool) []Ranking {
	switch x.rankings[0] = rankings; {
	case !changes:
	case e.Undo:
		s.rankingIn(&x.rankings[0], s.bucketOf(seconds(e.Time))).Remove(s.value(e))
	default:
		s.rankingIn(&x.rankings[0], s.bucketOf(seconds(e.Time))).Add(s.value(e))
	}
	return x.rankings[0]
}

// Merge appends the sum of the records of an earlier and a later part of the log. Either may be empty.
func (x *Editor) Merge(dst, earlier, later []byte, shape *Shape, horizon int64) []byte {
	earlierTime, earlierRest := x.seriesOf(earlier, shape, horizon, &x.room[0])
	laterTime, laterRest := x.seriesOf(later, shape, horizon, &x.room[1])
	newest := max(earlierTime, laterTime)
	dst = appendHead(dst, shape, newest)
	for i := range shape.series {
		s := &shape.series[i]
		var a, b []byte
		a, earlierRest = nextSeries(earlierRest)
		b, laterRest = nextSeries(laterRest)
		start, first := len(dst), s.first(seconds(horizon))
		if dst = append(dst, 0); len(a)+len(b) == 0 {
			continue
		}
		thenA, thenB, now := s.bucketOf(shape.tick(earlierTime)), s.bucketOf(shape.tick(laterTime)), s.bucketOf(shape.tick(newest))
		if s.additive() {
			x.earlier, x.later = appendCells(x.earlier[:0], a, thenA, first), appendCells(x.later[:0], b, thenB, first)
			x.merged = appendMerged(x.merged[:0], x.earlier, x.later)
			dst = appendBody(dst, x.merged, now)
		} else {
			r := &x.rankings
			r[0], r[1] = s.appendRankings(r[0][:0], a, thenA, first), s.appendRankings(r[1][:0], b, thenB, first)
			r[2] = appendMergedRankings(r[2][:0], r[0], r[1])
			dst = s.appendExtremes(dst, r[2], now)
		}
		dst = endSeries(dst, start)
	}
	return dst
}
