package snapshot

import (
	"slices"
	"time"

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
	id      uint64
	mirrors []*mirror
	fedAt   time.Duration

	led     bool
	void    bool   // some id's copies can't be added up without the log's order
	floor   uint64 // the lead's recent list reaches back to here
	through uint64 // every copy up to this index is in the merge
	base    tally.Totals
	union   union
}

func (s *series) reset(id uint64) { s.id, s.mirrors, s.led, s.void = id, s.mirrors[:0], false, false }

// addMirror reuses the memory of an earlier period's.
func (s *series) addMirror() *mirror {
	s.mirrors = slices.Grow(s.mirrors, 1)[:len(s.mirrors)+1]
	last := &s.mirrors[len(s.mirrors)-1]
	if *last == nil {
		*last = new(mirror)
	}
	**last = mirror{series: s, unread: (*last).unread[:0]}
	return *last
}

// cover brings the merge up to date, and reports whether it has all of a quorum's tapes.
func (s *series) cover(quorum []*mirror, k keyed) (fits bool, err error) {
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
	return !s.void && !slices.ContainsFunc(quorum, func(m *mirror) bool { return !m.joined }), nil
}

// lead starts the merge from the quorum's tape that began last, if that reaches back to the others.
func (s *series) lead(quorum []*mirror, k keyed) error {
	lead, earliest := quorum[0], quorum[0].began
	for _, m := range quorum {
		if m.began > lead.began {
			lead = m
		}
		earliest = min(earliest, m.began)
	}
	var head Snapshot
	r := codec.NewReader(lead.unread)
	if err := head.Decode(wire.ReadSized(&r), k.family); err != nil || lead.began-earliest > head.Depth {
		return err
	}
	s.led, s.floor, s.through, s.base = true, lead.began-head.Depth, lead.began, head.Base
	s.union.reset(k, len(s.union.ids.items)) // as many as in an earlier period
	fits, err := s.union.claimRecent(head.Recent)
	s.void = !fits
	return err
}

// addUp adds a tape's new entries. A tape lacks the copies from before it began, so it joins only once the merge has those.
func (s *series) addUp(m *mirror) error {
	r := codec.NewReader(m.unread)
	if !m.joined {
		if m.began < s.floor || m.began > s.through {
			return nil
		}
		m.joined = true
		wire.ReadSized(&r)
	}
	fits, err := s.union.addList(pendingList{r.Rest(), true})
	m.unread, s.through = m.unread[:0], max(s.through, m.through)
	// A replica that has applied one copy of an id takes its member for granted, where the merge may have chosen another's.
	s.void = s.void || !fits || s.union.rivalMembers
	return err
}

// mergeTaped is Merge for replies that refer to tapes. It returns the features that count the scored event already.
func (m *Merger) mergeTaped(replies []Reply, scored *feature.Fact) (counted uint8, fits bool, err error) {
	quorum, duplicate := m.quorum[:0], false
	for i := range replies {
		if err := m.lead.Decode(replies[i].Data, m.family); err != nil {
			return 0, false, err
		}
		tape := m.Follower.byID[m.lead.Tape]
		if tape == nil || tape.length < m.lead.TapeLength || i > 0 && tape.series != quorum[0].series {
			return 0, false, nil
		}
		quorum, duplicate = append(quorum, tape), duplicate || m.lead.Duplicate
		counted |= m.lead.Included | m.lead.Present
	}
	s := quorum[0].series
	if fits, err := s.cover(quorum, m.keyed); !fits {
		return 0, false, err
	}
	m.totals, m.lead.Duplicate = s.base, duplicate
	s.union.addTo(&m.totals)
	if scored == nil {
		return 0, true, nil
	}
	added, sure := s.union.shareOf(scored)
	return counted | added, sure, nil
}
