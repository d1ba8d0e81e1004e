package snapshot

import (
	"bytes"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

// A Reply is one replica's encoded snapshot, with its applied log index.
type Reply struct {
	Applied uint64
	Data    []byte
	Shared  []byte // the lists that the snapshots of its section share
}

// A Result has the values of a family's features, by Feature.Bit.
type Result struct {
	Values    [feature.FamilySize]int64 // first_seen and last_seen are milliseconds before as_of
	Empty     uint8                     // max, first_seen and last_seen features with no event in their window
	Overflow  uint8                     // sums that need more than 64 bits
	Doubtful  uint8                     // features that an erasure has made inexact on some replica
	Duplicate bool                      // some replica has another copy of the scored event
}

// A Merger holds the scratch space of Merge. The zero value is ready, for one goroutine at a time.
type Merger struct {
	lead, other Snapshot
	lists       lists
	shared      bool // some of the lists are
	totals      tally.Totals
	union       union
	memos       memos
	note        Note
	scrubbed    feature.Fact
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
	m.lists.family, m.lists.base, m.lists.idMemory = family, ListBase(asOf), idMemory
	scored = m.takeNotes(replies, scored)
	fits, err = m.decode(replies)
	if !fits {
		return false, err
	}
	m.totals = m.lead.Base
	counted := m.lead.Included | m.lead.Present
	if len(m.lists.pending) > 0 || len(m.lists.behind) > 0 {
		u, added, err := m.unite(scored)
		if u == nil {
			return false, err
		}
		counted |= added
		for i, f := range family.Features {
			m.totals[i].Merge(f.Kind, u.totals[i])
		}
	}
	if scored != nil {
		m.totals.Add(family, scored.Counts&^counted, scored)
	}
	m.finish(asOf, out)
	return true, nil
}

// unite returns the union of the lists, or nil if they don't fit, and the features on which it counts the scored event.
func (m *Merger) unite(scored *feature.Fact) (u *union, added uint8, err error) {
	if m.shared {
		u = m.memos.unionOf(&m.lists)
		if u != nil && scored == nil {
			return u, 0, nil
		} else if u != nil {
			if added, sure := u.shareOf(scored, m.lead.Included, m.lead.Present); sure {
				return u, added, nil
			}
		}
	}
	if fits, err := m.union.add(&m.lists, scored, m.lead.Included); !fits {
		return nil, 0, err
	}
	return &m.union, 0, nil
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
	l := &m.lists
	if err := m.lead.Decode(&replies[lead], l.family); err != nil {
		return false, err
	}
	l.pending, l.recent, l.behind, m.shared = m.lead.Pending, m.lead.Recent, l.behind[:0], m.lead.SharedAt != 0
	for i := range replies {
		reply := &replies[i]
		if i == lead || m.lead.SharedAt == 0 && bytes.Equal(reply.Data, replies[lead].Data) {
			continue
		}
		if err := m.other.Decode(reply, l.family); err != nil {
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
		l.behind = append(l.behind, pendingList{m.other.Pending, m.other.Correction == m.lead.Correction})
		m.shared = m.shared || m.other.SharedAt != 0
	}
	return true, nil
}

func (m *Merger) finish(asOf int64, out *Result) {
	*out = Result{Duplicate: m.lead.Duplicate, Doubtful: m.note.Doubtful}
	for i, f := range m.lists.family.Features {
		switch total := m.totals[i]; {
		case total.Overflows(f.Kind):
			out.Overflow |= 1 << i
		case !tally.Additive(f.Kind) && total.Hi == 0:
			out.Empty |= 1 << i
		case f.Kind == feature.FirstSeen || f.Kind == feature.LastSeen:
			out.Values[i] = max(0, asOf-total.Lo)
		default:
			out.Values[i] = total.Lo
		}
	}
}
