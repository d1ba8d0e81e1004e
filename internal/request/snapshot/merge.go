package snapshot

import (
	"bytes"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

// A Reply is one replica's encoded snapshot, with its applied log index.
type Reply struct {
	Applied uint64
	Data    []byte
}

// A Result has the values of a family's features, by Feature.Bit.
type Result struct {
	Values    [feature.FamilySize]int64 // first_seen and last_seen are milliseconds before as_of
	Empty     uint8                     // max, first_seen and last_seen features with no event in their window
	Overflow  uint8                     // sums that need more than 64 bits
	Duplicate bool                      // some replica has another copy of the scored event
}

// A Merger holds the scratch space of Merge. The zero value is ready, for one goroutine at a time.
type Merger struct {
	family         *feature.Family
	asOf, idMemory int64

	lead, other Snapshot
	totals      tally.Totals
	behind      []pendingList // the other replicas' lists that differ from the lead's
	ids         hashSet       // the features on which each id is accounted for
	members     hashSet       // the distinct features in which each member is accounted for
}

type pendingList struct {
	entries    []byte
	correction uint64
}

// Merge combines replies about one key. With A the one that has applied most, each value is
//
//	A.base + (everyone's pending − A.recent)
//
// and holds the scored event, if there is one, exactly once. It reports false if the replies don't fit together,
// and the caller then asks again in settle mode.
func (m *Merger) Merge(family *feature.Family, asOf int64, scored *feature.Fact, idMemory int64,
	replies []Reply, out *Result,
) (fits bool, err error) {
	m.family, m.asOf, m.idMemory = family, asOf, idMemory
	if fits, err = m.decode(replies); !fits {
		return false, err
	}
	m.totals = m.lead.Base
	if scored != nil {
		m.totals.Add(family, scored.Counts&^(m.lead.Included|m.lead.Present), scored)
	}
	if len(m.lead.Pending) > 0 || len(m.behind) > 0 {
		if fits, err = m.addPending(scored); !fits {
			return false, err
		}
	}
	m.finish(out)
	return true, nil
}

// decode picks the lead, and checks that its recent list reaches back to every other reply that adds something.
func (m *Merger) decode(replies []Reply) (fits bool, err error) {
	if len(replies) == 0 {
		return false, nil
	}
	lead := 0
	for i := range replies {
		if replies[i].Applied > replies[lead].Applied {
			lead = i
		}
	}
	if err := m.lead.Decode(replies[lead].Data, m.family); err != nil {
		return false, err
	}
	m.behind = m.behind[:0]
	for i, reply := range replies {
		if i == lead || bytes.Equal(reply.Data, replies[lead].Data) {
			continue
		}
		if err := m.other.Decode(reply.Data, m.family); err != nil {
			return false, err
		}
		if m.other.Settled != m.lead.Settled {
			return false, nil
		}
		m.lead.Duplicate = m.lead.Duplicate || m.other.Duplicate
		if len(m.other.Pending) == 0 || bytes.Equal(m.other.Pending, m.lead.Pending) {
			continue
		}
		if replies[lead].Applied-reply.Applied > m.lead.Depth {
			return false, nil
		}
		m.behind = append(m.behind, pendingList{m.other.Pending, m.other.Correction})
	}
	return true, nil
}

// addPending adds each pending event once, unless the lead has applied it.
func (m *Merger) addPending(scored *feature.Fact) (fits bool, err error) {
	m.ids.reset()
	m.members.reset()
	if scored != nil {
		m.claimID(scored)
		m.claimMembers(scored, scored.Counts&^m.lead.Included)
	}
	if fits, err = m.addList(pendingList{m.lead.Pending, m.lead.Correction}); !fits || len(m.behind) == 0 {
		return fits, err
	}
	if fits, err = m.claimRecent(); !fits {
		return false, err
	}
	for _, list := range m.behind {
		if fits, err = m.addList(list); !fits {
			return false, err
		}
	}
	return true, nil
}

func (m *Merger) claimRecent() (fits bool, err error) {
	var fact feature.Fact
	r := codec.NewReader(m.lead.Recent)
	for r.Len() > 0 {
		present := readEntry(&r, m.family, m.asOf, &fact)
		if _, oneEvent := m.claimID(&fact); !oneEvent {
			return false, r.Err()
		}
		m.claimMembers(&fact, present)
	}
	return r.Err() == nil, r.Err()
}

func (m *Merger) addList(list pendingList) (fits bool, err error) {
	var fact feature.Fact
	r := codec.NewReader(list.entries)
	for r.Len() > 0 {
		present := readEntry(&r, m.family, m.asOf, &fact)
		fresh, oneEvent := m.claimID(&fact)
		if !oneEvent || fresh != 0 && list.correction != m.lead.Correction {
			return false, r.Err()
		}
		fresh &^= present
		m.totals.Add(m.family, fresh&^m.claimMembers(&fact, fresh), &fact)
	}
	return r.Err() == nil, r.Err()
}

// claimID accounts for a copy, and returns the features on which its id is new. If the id's copies are too far
// apart to be sure that they are one event, only the ordered log can tell, and oneEvent is false.
func (m *Merger) claimID(fact *feature.Fact) (fresh uint8, oneEvent bool) {
	item := m.ids.get(fact.ID)
	fresh = fact.Counts &^ item.mask
	item.mask |= fact.Counts
	item.oldest, item.newest = min(item.oldest, fact.Time), max(item.newest, fact.Time)
	return fresh, tally.Near(item.oldest, item.newest, m.idMemory)
}

// claimMembers accounts for a copy's members in the distinct features of mask, and returns those that had them.
func (m *Merger) claimMembers(fact *feature.Fact, mask uint8) (had uint8) {
	for ; mask != 0; mask &= mask - 1 {
		if f := tally.First(m.family, mask); f.Kind == feature.Distinct {
			item := m.members.get(fact.Member(f))
			had |= item.mask & (1 << f.Bit)
			item.mask |= 1 << f.Bit
		}
	}
	return had
}

func (m *Merger) finish(out *Result) {
	*out = Result{Duplicate: m.lead.Duplicate}
	for i, f := range m.family.Features {
		switch total := m.totals[i]; {
		case total.Overflows(f.Kind):
			out.Overflow |= 1 << i
		case !tally.Additive(f.Kind) && total.Hi == 0:
			out.Empty |= 1 << i
		case f.Kind == feature.FirstSeen || f.Kind == feature.LastSeen:
			out.Values[i] = max(0, m.asOf-total.Lo)
		default:
			out.Values[i] = total.Lo
		}
	}
}
