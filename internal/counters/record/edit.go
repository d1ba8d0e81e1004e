package record

import (
	"encoding/binary"

	"example.com/velocity/internal/model/feature"
)

// An Edit is what one event does to one record.
type Edit struct {
	Time int64
	// Features count the event, a distinct one as a new member.
	Features uint8
	Undo     bool
	Amounts  [feature.MaxOperands]int64 // or for a same, the upper part of a member's mark
	ID       uint64                     // as in a Change, for Recents
	// Moved has a bit for each other distinct feature in which the event changes a member's newest bucket.
	Moved uint8
	Moves [feature.GroupSize]Move
}

// A Move is a member's newest bucket before and after an event. Zero is none.
type Move struct{ From, To uint32 }

// Set makes the edit that of a change, with no moves yet.
func (e *Edit) Set(c *Change) {
	e.Time, e.Features, e.Undo, e.Moved = c.Time, c.Features, c.Undo, 0
	for i := range c.Operands {
		e.Amounts[i] = int64(c.Operands[i].Hi)
	}
	if c.Shape.Recents != 0 {
		e.ID = c.ID
		c.Shape.markMembers(&e.Amounts, c)
	}
}

// Move has a distinct feature go by what the event did to its member, instead of counting a new one.
func (e *Edit) Move(bit uint8, m Move) {
	if e.Features &^= 1 << bit; m.From != m.To {
		e.Moved |= 1 << bit
		e.Moves[bit] = m
	}
}

// An Editor writes records. It only holds scratch space and what Compare was given, and the zero value is ready.
//
// Each method appends its result to dst, which must not overlap its input, and leaves out the buckets that no read as of
// the horizon or later counts.
type Editor struct {
	parts                  [2]part
	earlier, later, merged []cell
	rankings               []Ranking
	totals                 [mostSeries]int64 // of the series that are being read
	room                   [2][]byte
	latest                 latest
	pages                  []page
	whole                  [1]page
	compared               [feature.MaxOperands]int64
}

// Apply appends a record with an edit made. The record may be empty, or have other bytes after it.
func (x *Editor) Apply(dst, record []byte, shape *Shape, e *Edit, horizon int64) []byte {
	if len(record) == 0 && shape.standsAlone(e) { // as for most of a fold's keys, which this spares a call
		return appendSingle(dst, shape, e)
	}
	return x.Count(dst, nil, record, shape, e, horizon, 0)
}

// Count is Apply. Unless v is nil, it is also Read of the result with no unseen event, as of the horizon or later.
func (x *Editor) Count(dst []byte, v *Values, record []byte, shape *Shape, e *Edit, horizon, asOf int64) []byte {
	if len(record) == 0 && shape.standsAlone(e) {
		if v != nil {
			v.setSingle(shape, e, e.Features&^shape.Before(e.Time, asOf))
		}
		return appendSingle(dst, shape, e)
	}
	if shape.plain && !e.Undo && e.Moved == 0 {
		if edited := x.appendLatest(dst, v, record, shape, e, horizon, asOf); edited != nil {
			return edited
		}
	}
	x.parts[0].open(record, shape)
	x.parts[1].state(e, shape)
	return x.appendSum(dst, v, shape, horizon, asOf)
}

// Merge appends the sum of the records of an earlier and a later part of the log. Either may be empty.
func (x *Editor) Merge(dst, earlier, later []byte, shape *Shape, horizon int64) []byte {
	x.parts[0].open(earlier, shape)
	x.parts[1].open(later, shape)
	return x.appendSum(dst, nil, shape, horizon, 0)
}

// A part is one of two things that are added up, series by series: a record of series, or else an edit.
type part struct {
	time   int64
	tick   uint32
	series []byte // those that are left
	edit   *Edit  // with no features if there are series

	single Edit
	room   [2 * binary.MaxVarintLen64]byte
}

func (p *part) open(record []byte, shape *Shape) {
	var single bool
	p.time, p.series, single = split(record)
	p.tick, p.edit, p.single.Features = shape.tick(p.time), &p.single, 0
	if single {
		shape.readSingle(p.edit, p.time, p.series)
		p.series = nil
	}
}

func (p *part) state(e *Edit, shape *Shape) {
	p.time, p.tick, p.series, p.edit = e.Time, shape.tick(e.Time), nil, e
}

// appendSum appends the sum of the two parts, and reads that into v unless it is nil.
func (x *Editor) appendSum(dst []byte, v *Values, shape *Shape, horizon, asOf int64) []byte {
	a, b := &x.parts[0], &x.parts[1]
	newest := max(a.time, b.time) &^ singleBit
	tick, horizonSecond, asOfSecond := shape.tick(newest), seconds(horizon), seconds(asOf)
	dst = appendHead(dst, shape, newest)
	if v != nil {
		v.Empty, v.Overflow, v.Unsure = 0, 0, 0
	}
	for i := range shape.series {
		s := &shape.series[i]
		start := len(dst)
		dst = append(dst, 0)
		var bodyA, bodyB []byte
		bodyA, a.series = nextSeries(a.series)
		bodyB, b.series = nextSeries(b.series)
		if !s.additive() {
			dst = endSeries(x.appendSumOfShortlists(dst, v, s, bodyA, bodyB, tick, horizonSecond, asOfSecond), start)
			continue
		}
		var ta, tb totals
		if a.edit.Features>>s.bit&1 != 0 {
			ta.head = s.value(a.edit)
		}
		if b.edit.Features>>s.bit&1 != 0 {
			tb.head = s.value(b.edit)
		}
		moved := b.edit.Moved>>s.bit&1 != 0 && s.kind == feature.Distinct
		x.totals[i] = 0
		if len(bodyA)+len(bodyB) == 0 && ta.head|tb.head == 0 && !moved {
			continue
		}
		now, first := s.bucketOf(tick), s.slidingFirst(horizonSecond)
		if s.irregular != nil {
			first = s.first(horizonSecond)
		}
		ta.decode(bodyA, s.bucketOf(a.tick), first)
		if moved {
			tb.move(b.edit.Moves[s.bit], first, b.room[:0])
		} else {
			tb.decode(bodyB, s.bucketOf(b.tick), first)
		}
		dst = x.appendSumOfTotals(dst, &ta, &tb, now)
		if v != nil {
			x.totals[i] = ta.head + ta.older + tb.head + tb.older
			if first = s.first(asOfSecond); ta.reachesBefore(first) || tb.reachesBefore(first) {
				x.totals[i] = totalOf(dst[start+1:], now, first)
			}
		}
		dst = endSeries(dst, start)
	}
	if v != nil {
		x.setTotals(v, shape)
	}
	return dst
}

// appendSumOfShortlists is appendSum for one series that isn't additive.
func (x *Editor) appendSumOfShortlists(dst []byte, v *Values, s *series, earlier, later []byte, tick, horizonSecond, asOfSecond uint32) []byte {
	start, now := len(dst), s.bucketOf(tick)
	if s.holds == recentEvents {
		dst = s.appendSumOfRecents(dst, earlier, later, x.parts[1].edit, s.start(s.first(horizonSecond)))
	} else {
		dst = x.appendSumOfExtremes(dst, s, earlier, later, now, s.first(horizonSecond))
	}
	switch {
	case v == nil:
	case s.holds == recentEvents:
		x.setRecent(v, s, recentsIn(dst[start:]), s.start(s.first(asOfSecond)), nil)
	default:
		v.setExtreme(s, s.bestIn(dst[start:], now, s.first(asOfSecond)))
	}
	return dst
}
