// Package record is the bytes that a key's buckets are kept in, in RAM and in runs alike, and the arithmetic on them.
//
// A key has one record for each group. Each member of a distinct count has a record of its own, which counts its
// events by bucket, and the key's record counts the members by their newest bucket. Records add up: that of a whole log
// is the Merge of those of its parts. docs/formats/runs.md has the layout.
package record

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Shape says which series a record has.
type Shape struct {
	Group *feature.Group
	// Members has, by bit, the shape of each distinct feature's members, and of each resettable one's steps.
	// A same has members too, whose records hold nothing but traces.
	Members [feature.GroupSize]*Shape
	// These have a bit for each feature of that sort. An extreme is a max, min, first_seen or last_seen, and Recents are last and same.
	Distinct, Extremes, Resettable, Recents, Same uint8
	// RankAmounts has the maxima and minima.
	RankAmounts uint8
	// Excluding has the features that leave an event out of its own reply.
	Excluding uint8
	// Bounded has the features that have a Carried.
	Bounded uint8
	// OfAmount has the features that read each operand as an amount.
	OfAmount [feature.MaxOperands]uint8

	tag      uint64
	series   []series
	longest  int64 // the greatest window plus bucket
	shortest int64 // the least that any window reaches back
	features uint8
	plain    bool
	marker   event.Marker
	compared [feature.MaxOperands]bool // the operands that a same reads
	// These have the features whose value, with one event, is 1, its amount or its time, and with none is null.
	counts, amounts, times, nullable uint8

	// These are those of members and steps.
	key  *Shape
	lead uint8
	step int64 // its length, or zero for a member

	leads [1 << feature.GroupSize]uint8
}

// A tag names a shape for good: its group's version and slot, and one more than the feature's bit for a member.
const (
	memberBits = 4
	slotBits   = 6
)

func newShape(group *feature.Group) *Shape {
	s := &Shape{Group: group, tag: (uint64(group.Since)<<slotBits | uint64(group.Slot)) << memberBits, longest: group.Reach(), shortest: group.Longest}
	for _, f := range group.Features {
		s.features |= 1 << f.Bit
		s.noteReading(f)
		for limb := range limbsOf(f.Kind) {
			s.series = append(s.series, newSeries(f, f.Kind, limb))
		}
		if f.ExcludeCurrent {
			s.Excluding |= 1 << f.Bit
		}
		if f.Carried != nil {
			s.Bounded |= 1 << f.Bit
		}
		if f.Kind == feature.Max || f.Kind == feature.Min {
			s.RankAmounts |= 1 << f.Bit
		}
		if f.Kind.Input() == feature.OfAmounts {
			s.OfAmount[f.Operand] |= 1 << f.Bit
		}
		switch {
		case f.Kind.IsExtreme():
			s.Extremes |= 1 << f.Bit
		case f.Kind == feature.Last:
			s.Recents |= 1 << f.Bit
		case f.Kind == feature.Same:
			s.Recents, s.Same, s.compared[f.Operand] = s.Recents|1<<f.Bit, s.Same|1<<f.Bit, true
			s.addMembers(f).addCount(f)
		case f.Kind == feature.Distinct:
			s.Distinct |= 1 << f.Bit
			s.addMembers(f).addCount(f)
		case f.ResetOn != nil:
			s.Resettable |= 1 << f.Bit
			s.addMembers(f).becomeSteps(f)
		}
	}
	s.plain = arePlain(s.series)
	return s
}

// noteReading works out what Before and setSingle need to know of a feature.
func (s *Shape) noteReading(f *feature.Feature) {
	if s.shortest = min(s.shortest, f.Window); f.Calendar != nil {
		s.shortest = 0
	}
	switch bit := uint8(1) << f.Bit; {
	case f.Kind.IsRecent():
	case f.Kind.Input() == feature.OfTimes:
		s.times |= bit
	case f.Kind.Input() != feature.OfAmounts:
		s.counts |= bit
	case f.Kind != feature.Stddev:
		s.amounts |= bit
	}
	if f.Kind.IsExtreme() || f.Kind.IsStatistic() {
		s.nullable |= 1 << f.Bit
	}
}

// Shortlisted has the features that keep only a few of their events, and so can't simply take one back.
func (s *Shape) Shortlisted() uint8 { return s.Extremes | s.Recents }

// OfMembers has the features from which an erasure can take a member.
func (s *Shape) OfMembers() uint8 { return s.Distinct | s.Same }

// Tag returns the number by which Rules.Tagged finds the shape.
func (s *Shape) Tag() uint64 { return s.tag }

// NumberBits is the size of a shape's Number.
const NumberBits = slotBits + memberBits

// Number is a short name for the shape, by which its own Rules find it.
func (s *Shape) Number() uint64 { return s.tag % (1 << NumberBits) }

// Features has a bit for each feature that the shape has a series of.
func (s *Shape) Features() uint8 { return s.features }

// IsMember reports whether the shape is that of a distinct feature's members, or of a resettable one's steps.
func (s *Shape) IsMember() bool { return s.key != nil }

// Key returns the shape of a member's key.
func (s *Shape) Key() *Shape { return s.key }

// Until returns the time from which no read counts an event of the given time.
func (s *Shape) Until(time int64) int64 { return time + s.longest }
