package record

import (
	"math/bits"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A group's distinct features that differ only in their windows share each member's record, which has a series for each of them.
// The first of them leads: its bit names the record's shape, and is in its key.

// addMembers returns the shape that a feature's members or steps have, without a series for it yet.
func (s *Shape) addMembers(f *feature.Feature) *Shape {
	lead := f.Bit
	for _, other := range s.Group.Features[:f.Bit] {
		if f.Kind == feature.Distinct && f.DiffersOnlyInWindow(other) {
			lead = min(lead, other.Bit)
		}
	}
	if lead == f.Bit {
		s.Members[lead] = &Shape{Group: s.Group, tag: s.tag | uint64(lead+1), key: s, lead: lead}
	}
	members := s.Members[lead]
	s.Members[f.Bit], members.longest = members, max(members.longest, f.Window+f.Bucket)
	members.features, members.counts = members.features|1<<f.Bit, members.counts|1<<f.Bit
	for features := 0; features < len(s.leads) && f.Kind != feature.Same; features++ {
		s.leads[features] |= uint8(features) >> f.Bit & 1 << lead
	}
	return members
}

// addCount gives members the series of a feature.
func (s *Shape) addCount(f *feature.Feature) {
	s.series = append(s.series, newSeries(f, feature.Count, 0))
	s.plain = arePlain(s.series)
}

// Leads returns a bit for each of the Members in which some features count an event.
func (s *Shape) Leads(features uint8) uint8 { return s.leads[features] }

// TracedLeads is Leads for a trace, which a same keeps too.
func (s *Shape) TracedLeads(features uint8) uint8 { return s.leads[features] | features&s.Same }

// MemberKey returns the key of a member with the shape. It goes by the member's mark, so that a tombstone finds it.
func (s *Shape) MemberKey(key, mark event.Hash) event.Hash {
	return key.Combine(event.Hash{Hi: uint64(s.lead)}).Combine(mark)
}

// LastBuckets are, by feature, the newest bucket in which a member has an event. Zero is none.
type LastBuckets [feature.GroupSize]uint32

// LastBuckets returns those that a read as of some time counts.
func (s *Shape) LastBuckets(member []byte, asOf int64) (last LastBuckets) {
	if len(member) == 0 {
		return last
	}
	newest, rest, single := split(member)
	features := s.features
	if single && s.statesFeatures() {
		features = rest[0]
	}
	for i := range s.series {
		each, back := &s.series[i], uint64(0)
		if !single {
			var body []byte
			if body, rest = nextSeries(rest); len(body) == 0 {
				continue
			}
			back, _ = uvarint(body, 0)
		}
		if bucket := each.bucketOf(seconds(newest)) - uint32(back); features>>each.bit&1 != 0 && bucket >= each.first(seconds(asOf)) {
			last[each.bit%feature.GroupSize] = bucket
		}
	}
	return last
}

// Supersedes reports that a part of a member's record has its LastBuckets, whatever is in earlier parts that are needed until some time.
// Those add up to no negative count, so it is enough that each series here counts an event which is as new as any of theirs.
func (s *Shape) Supersedes(part []byte, earlierUntil int64) bool {
	newest, rest, single := split(part)
	if s.Until(newest) < earlierUntil {
		return false
	} else if single {
		return !s.statesFeatures() || rest[0] == s.features
	}
	for range s.series {
		var body []byte
		body, rest = nextSeries(rest)
		if len(body) == 0 || body[0] != 0 { // its last bucket isn't that of the newest event
			return false
		}
		if head, _ := uvarint(body, 1); unzigzag(head) <= 0 {
			return false
		}
	}
	return true
}

// MoveAll is Move for some features of one member.
func (e *Edit) MoveAll(features uint8, from, to *LastBuckets) {
	for m := features; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m)) % feature.GroupSize
		e.Move(bit, Move{from[bit], to[bit]})
	}
}
