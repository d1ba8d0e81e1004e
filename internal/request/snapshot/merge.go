package snapshot

import (
	"bytes"

	"example.com/velocity/internal/cluster"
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
	Doubtful  uint8                     // features that an erasure has made inexact on some replica
	Duplicate bool                      // some replica has another copy of the scored event
}

// A Merger holds the state of Merge. The zero value is ready, for one goroutine at a time.
type Merger struct {
	// Follower must be given the pieces of a section before its snapshots are merged.
	Follower Follower

	keyed
	lead, other Snapshot
	behind      []pendingList // the other replicas' lists that differ from the lead's
	quorum      [cluster.MaxSeats]*mirror
	totals      tally.Totals
	union       union
	note        Note
	scrubbed    feature.Fact

	awaitsPieces bool
}

// AwaitsPieces reports that the last Merge failed only because each tape lacks some of another's events.
// The same replies are likely to fit once the Follower has taken more pieces.
func (m *Merger) AwaitsPieces() bool { return m.awaitsPieces }

// Merge combines replies about one key. With A the one that has applied most, each value is
//
//	A.base + (everyone's pending − A.recent)
//
// and holds the scored event, if there is one, exactly once. It reports false if the replies don't fit together,
// and the caller then asks again in settle mode.
func (m *Merger) Merge(family *feature.Family, asOf int64, scored *feature.Fact, idMemory int64,
	replies []Reply, out *Result,
) (fits bool, err error) {
	m.awaitsPieces = false
	if len(replies) == 0 {
		return false, nil
	}
	m.keyed = keyed{family, ListBase(asOf), idMemory}
	scored = m.takeNotes(replies, scored)
	var counted uint8
	if isTaped(replies[0].Data) {
		counted, fits, err = m.mergeTaped(replies, scored)
	} else {
		counted, fits, err = m.mergeListed(replies, scored)
	}
	if !fits {
		return false, err
	}
	if scored != nil {
		m.totals.Add(family, scored.Counts&^counted, scored)
	}
	m.finish(asOf, out)
	return true, nil
}

// mergeListed adds up all but the scored event, and returns the features that count it already.
func (m *Merger) mergeListed(replies []Reply, scored *feature.Fact) (counted uint8, fits bool, err error) {
	fits, err = m.decode(replies)
	m.totals = m.lead.Base
	if fits && (len(m.lead.Pending) > 0 || len(m.behind) > 0) {
		fits, err = m.union.add(m.keyed, &m.lead, m.behind, scored)
		m.union.addTo(&m.totals)
	}
	return m.lead.Included | m.lead.Present, fits, err
}

// decode picks the lead, and checks that its recent list reaches back to every other reply that adds something.
func (m *Merger) decode(replies []Reply) (fits bool, err error) {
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
	for i := range replies {
		reply := &replies[i]
		if i == lead || bytes.Equal(reply.Data, replies[lead].Data) {
			continue
		}
		if err := m.other.Decode(reply.Data, m.family); err != nil {
			return false, err
		}
		if m.other.Settled != m.lead.Settled || m.other.Tape != m.lead.Tape {
			return false, nil
		}
		m.lead.Duplicate = m.lead.Duplicate || m.other.Duplicate
		if len(m.other.Pending) == 0 || bytes.Equal(m.other.Pending, m.lead.Pending) {
			continue
		}
		if replies[lead].Applied-reply.Applied > m.lead.Depth {
			return false, nil
		}
		m.behind = append(m.behind, pendingList{m.other.Pending, m.other.Correction == m.lead.Correction})
	}
	return true, nil
}

func (m *Merger) finish(asOf int64, out *Result) {
	*out = Result{Duplicate: m.lead.Duplicate, Doubtful: m.note.Doubtful}
	for i, f := range m.family.Features {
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
