package record

import (
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A resettable feature's series count all its events, cleared or not, by step. Each step also has a record of its own,
// which is kept like a member's and whose buckets are milliseconds. The next feature is the last_seen of the resets.
// So what is stored adds up in any order, and only a read clears anything: it takes the later steps, and the rest of the reset's.

func (s *Shape) becomeSteps(f *feature.Feature) {
	s.step = f.Step
	for limb := range limbsOf(f.Kind) {
		each := newSeries(f, f.Kind, limb)
		each.window, each.bucket, each.inverse, each.irregular = math.MaxUint32, 1, 1<<63+1, nil
		s.series = append(s.series, each)
	}
	if f.Kind.Input() == feature.OfAmounts {
		s.OfAmount[f.Operand] = 1 << f.Bit
	}
}

// IsStep reports whether the shape is that of a resettable feature's steps.
func (s *Shape) IsStep() bool { return s.step != 0 }

// StepKey returns the key of the step that holds a time.
func (s *Shape) StepKey(key event.Hash, time int64) event.Hash {
	return s.MemberKey(key, event.Hash{Hi: uint64(time / s.step)}.Combine(event.Hash{}))
}

// tick returns what a series divides into buckets: the second, or in a step the millisecond from one on.
func (s *Shape) tick(time int64) uint32 {
	if s.step != 0 {
		return uint32(time%s.step) + 1
	}
	return seconds(time)
}

// appendMilliseconds is AppendBuckets for a step, which leaves its window as a whole.
func (x *Editor) appendMilliseconds(dst []Bucket, record []byte, shape *Shape, asOf int64) []Bucket {
	start, from := Newest(record)/shape.step*shape.step, len(dst)
	if start < shape.Group.Features[shape.series[0].bit].WindowStart(asOf) {
		return dst
	}
	dst = x.appendBuckets(dst, record, shape, asOf)
	for i := from; i < len(dst); i++ {
		dst[i].Start = start + dst[i].Start/feature.Second - 1
	}
	return dst
}

// A Held record is in one piece, unless it has Pages.
type Held struct {
	Record []byte
	Pages  *Paged
}

// pagesOf returns one series of a record, which is valid until the next call. A first page may lack its figure.
func (x *Editor) pagesOf(r Held, shape *Shape, series int) []page {
	if r.Pages != nil {
		return r.Pages.series[series]
	}
	newest, rest := x.seriesOf(r.Record, shape, 0, &x.room[0])
	for range series + 1 {
		x.whole[0].body, rest = nextSeries(rest)
	}
	x.whole[0].last = shape.series[series].bucketOf(shape.tick(newest))
	return x.whole[:]
}

// firstSeries returns the place of a feature's among the shape's.
func (s *Shape) firstSeries(bit uint8) int {
	return slices.IndexFunc(s.series, func(each series) bool { return each.bit == bit })
}

// AppendResets appends the times of a resettable feature's latest few resets in its window, as far as its key's record has them.
func (x *Editor) AppendResets(dst []int64, key Held, shape *Shape, bit uint8, asOf int64, most int) []int64 {
	at := shape.firstSeries(bit + 1)
	s, end := &shape.series[at], len(dst)+most
	first := s.first(seconds(asOf))
	for _, p := range slices.Backward(x.pagesOf(key, shape, at)) {
		x.rankings = s.appendRankings(x.rankings[:0], p.body, p.last, first)
		for _, r := range slices.Backward(x.rankings) {
			dst = append(dst, r.scores[:r.count]...)
			if len(dst) >= end {
				return dst[:end]
			}
		}
	}
	return dst
}

// LastReset returns the time of the reset that clears a feature, if its window has one. It takes that out of the values
// that Read has given, and leaves the feature Unsure if that time is.
func (v *Values) LastReset(f *feature.Feature, asOf int64) (time int64, found bool) {
	if f.Resets == nil {
		return 0, false
	}
	resets := uint8(1) << f.Resets.Bit
	time = v.Numbers[f.Resets.Bit]
	found = (v.Empty|v.Unsure)&resets == 0 && time >= f.WindowStart(asOf)
	if v.Unsure&resets != 0 {
		v.Numbers[f.Bit], v.Unsure, v.Overflow = 0, v.Unsure|1<<f.Bit, v.Overflow&^(1<<f.Bit)
	}
	v.Numbers[f.Resets.Bit], v.Empty, v.Unsure = 0, v.Empty&^resets, v.Unsure&^resets
	return time, found
}

// ReadAfter reads a feature again, with only the events after a reset. step is the record of that reset's. The edit is as in Read.
func (x *Editor) ReadAfter(v *Values, key, step Held, shape *Shape, bit uint8, reset int64, unseen *Edit) {
	var limbs [sumLimbs]int64
	steps, first := shape.Members[bit], shape.firstSeries(bit)
	for limb := range steps.series {
		s := &shape.series[first+limb]
		limbs[limb] = totalFrom(x.pagesOf(key, shape, first+limb), s.bucketOf(seconds(reset))+1)
		limbs[limb] += totalFrom(x.pagesOf(step, steps, limb), steps.tick(reset)+1)
		if unseen.Features>>bit&1 != 0 && unseen.Time > reset {
			limbs[limb] += s.value(unseen)
		}
	}
	v.setSum(bit, &limbs)
}

// totalFrom adds up an additive series from some bucket on.
func totalFrom(pages []page, first uint32) int64 {
	pages = pages[pageFrom(pages, first):]
	if len(pages) == 0 {
		return 0
	}
	total := totalOf(pages[0].body, pages[0].last, first)
	for i := range pages[1:] {
		total += pages[1+i].figure
	}
	return total
}
