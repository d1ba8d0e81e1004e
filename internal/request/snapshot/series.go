package snapshot

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/wire"
)

// A series is the replicas' tapes of one key and period, and their merge so far:
//
//	lead.base + (every joined tape's entries − lead.recent)
//
// That has all that the replicas held when they sent the pieces, so it answers any request whose quorum has joined.
type series struct {
	key     uint64
	id      seriesID
	mirrors []*mirror
	fedAt   time.Duration

	led     bool
	void    bool   // some id's copies can't be added up without the log's order
	floor   uint64 // the lead's recent list reaches back to here
	through uint64 // every copy up to this index is in the merge
	base    tally.Totals
	union   union

	began    uint64         // the lead's
	compared map[TapeID]int // how many of another series' changes this one is known to have, by that one's first tape
}

// Tapes that differ in their corrections may differ on who is a member, so they aren't merged. One answers once it has all
// that the other had when it replied.
type seriesID struct{ period, correction uint64 }

func (s *series) reset(id seriesID) {
	s.id, s.mirrors, s.led, s.void, s.compared, s.union.noting = id, s.mirrors[:0], false, false, nil, true
}

// addMirror reuses the memory of an earlier period's.
func (s *series) addMirror() *mirror {
	s.mirrors = slices.Grow(s.mirrors, 1)[:len(s.mirrors)+1]
	last := &s.mirrors[len(s.mirrors)-1]
	if *last == nil {
		*last = new(mirror)
	}
	**last = mirror{series: s, unread: (*last).unread[:0], ends: (*last).ends[:0]}
	return *last
}

// update brings the merge up to date, and reports whether it has all of a quorum's tapes that are of this series.
func (s *series) update(quorum []*mirror, k keyed) (fits bool, err error) {
	if !s.led {
		err = s.lead(quorum, k)
	}
	if !s.led || s.void || s.union.family != k.family {
		return false, err
	}
	for _, m := range s.mirrors {
		if err := s.addUp(m); err != nil {
			return false, err
		}
	}
	return !s.void && !slices.ContainsFunc(quorum, func(m *mirror) bool { return m.series == s && !m.joined }), nil
}

// lead starts the merge from the quorum's tape that began first, if that has caught up with the others' beginnings.
// Otherwise the one that began last will do, if its recent list reaches back to theirs.
func (s *series) lead(quorum []*mirror, k keyed) error {
	var first, last *mirror
	for _, m := range quorum {
		if m.series == s && (first == nil || m.began < first.began) {
			first = m
		}
		if m.series == s && (last == nil || m.began > last.began) {
			last = m
		}
	}
	lead := last
	if first.through >= last.began {
		lead = first
	}
	var head Snapshot
	r := codec.NewReader(lead.unread)
	if err := head.Decode(wire.ReadSized(&r), k.family); err != nil || lead.began-first.began > head.Depth {
		return err
	}
	s.led, s.began, s.floor, s.through, s.base = true, lead.began, lead.began-head.Depth, lead.began, head.Base
	s.union.reset(k, len(s.union.ids.items), len(s.union.members.items)) // as many as in an earlier period
	fits, err := s.union.claimRecent(head.Recent)
	s.void, s.union.changes = !fits, s.union.changes[:0]
	return cmp.Or(err, s.addUp(lead)) // first, since a tape that began later has the lead's entries only in its base
}

// has reports whether the series has every event that a joined tape had at some length.
func (s *series) has(tape *mirror, length int) bool {
	other := tape.series
	if other == s {
		return true
	}
	if other.id.period != s.id.period || other.began > s.through {
		return false
	}
	if s.compared == nil {
		s.compared = map[TapeID]int{}
	}
	name, changes := other.mirrors[0].id, other.union.changes[:tape.changesAt(length)]
	known := s.compared[name]
	for known < len(changes) && s.union.has(&other.union.ids.items[changes[known]]) {
		known++
	}
	s.compared[name] = known
	return known >= len(changes)
}

// addUp adds a tape's new entries. A tape lacks the copies from before it began, so it joins only once the merge has those.
func (s *series) addUp(m *mirror) (err error) {
	if !m.joined && (len(m.ends) == 0 || m.began < s.floor || m.began > s.through) {
		return nil
	}
	for rest := m.unread; m.added < len(m.ends); m.added++ {
		end := &m.ends[m.added]
		size := len(rest) - (m.length - end.length)
		r := codec.NewReader(rest[:size])
		if m.added == 0 {
			wire.ReadSized(&r)
		}
		fits, listErr := s.union.addList(pendingList{r.Rest(), true})
		// A replica that has applied one copy of an id takes its member for granted, where the merge may have chosen another's.
		s.void = s.void || !fits || s.union.rivalMembers
		rest, end.changes, err = rest[size:], len(s.union.changes), cmp.Or(err, listErr)
	}
	m.joined, m.unread, s.through = true, m.unread[:0], max(s.through, m.through)
	return err
}

// mergeTaped is mergeListed for replies that refer to tapes.
func (m *Merger) mergeTaped(replies []Reply, scored *feature.Fact) (counted uint8, fits bool, err error) {
	var inBase [cluster.MaxSeats]uint8 // by reply, the features whose applied log has the scored event or its member
	var lengths [cluster.MaxSeats]int
	quorum, duplicate := m.quorum[:0], false
	for i := range replies {
		if err := m.lead.Decode(replies[i].Data, m.family); err != nil {
			return 0, false, err
		}
		tape := m.Follower.byID[m.lead.Tape]
		if tape == nil || tape.length < m.lead.TapeLength {
			return 0, false, nil
		}
		quorum, duplicate, inBase[i] = append(quorum, tape), duplicate || m.lead.Duplicate, m.lead.Included|m.lead.Present
		lengths[i] = m.lead.TapeLength
	}
	s, err := m.fullest(quorum, lengths[:])
	if s == nil {
		return 0, false, err
	}
	m.totals, m.lead.Duplicate = s.base, duplicate
	s.union.addTo(&m.totals)
	if scored == nil {
		return 0, true, nil
	}
	counted, fits = s.union.shareOf(scored)
	for i, tape := range quorum {
		if tape.series == s {
			counted |= inBase[i]
		}
	}
	return counted, fits, nil
}

// fullest returns a series that has all that a quorum's tapes had at some lengths, or nil.
func (m *Merger) fullest(quorum []*mirror, lengths []int) (*series, error) {
	for i, tape := range quorum {
		if i > 0 && tape.series == quorum[0].series {
			continue
		}
		if fits, err := tape.series.update(quorum, m.keyed); !fits {
			return nil, err
		}
	}
	for _, tape := range quorum {
		hasAll := true
		for i, other := range quorum {
			hasAll = hasAll && tape.series.has(other, lengths[i])
		}
		if hasAll {
			return tape.series, nil
		}
	}
	m.awaitsPieces = true
	return nil, nil
}
