package region

import (
	"fmt"
	"slices"
	"strings"
)

// A round of a cluster's backup is lost if the cluster no longer has what that read. So the cluster has gone back, and the events
// that it acknowledged after the round may be nowhere. That leaves a Gap named CLUSTER@ROUND, which only an operator closes.

// IsLostRoundOf reports whether a lost round of some cluster's backup left the gap.
func (g Gap) IsLostRoundOf(cluster string) bool { return strings.HasPrefix(g.Cluster, cluster+"@") }

func gapOfLostRound(cluster string, round int64, b Break) Gap {
	return Gap{Cluster: fmt.Sprint(cluster, "@", round), AsOf: b.From, Until: b.Until + ClocksAgree, Late: true}
}

// LostRound returns the gap that a lost round of the cluster's own backup leaves, or nil. then is the table that the round had.
func (t *Table) LostRound(self string, round int64, then *Table, now int64) *Gap {
	span, broke := t.brokeAfter(round)
	followsAnother := t.Standby != nil && t.Standby.Active != self
	switch {
	case !broke: // a node that is behind can look like one that has gone back
		return nil
	case followsAnother && (then.Stopped() || t.Term > then.Term): // it took no events, or its successor's gap covers them
		return nil
	case span.Until == Whole:
		span.Until = now
	}
	return new(gapOfLostRound(self, round, span))
}

// NoteLostRounds adds the gaps that the table lacks. One that an operator has closed stays so.
func (t *Table) NoteLostRounds(gaps ...Gap) {
	for _, g := range gaps {
		if t.findGap(g.Cluster) == nil {
			t.Gaps, t.Fence = append(slices.Clip(t.Gaps), g), Fence{Wanted: true}
		}
	}
}

// noteNewBackup is for a standby whose source has begun another backup, which vouches for no round of the former.
// The last round that the standby has restored counts as lost if it lies in one of the source's breaks.
func (t *Table) noteNewBackup(s *Source) {
	reached := t.Standby.AsOf
	if span, broke := s.Table.Breaks.endedAfter(reached); broke && span.From <= reached+ClocksAgree {
		t.NoteLostRounds(gapOfLostRound(s.Cluster, reached, span))
	}
}
