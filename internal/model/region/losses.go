package region

import (
	"slices"
	"strings"
)

// A cluster's own loss is a Gap whose name starts with the cluster's. On a standby, it is mostly of events that others still have.

func (g Gap) isLossOf(cluster string) bool { return strings.HasPrefix(g.Cluster, cluster+"/") }

// HasBeenActive reports whether the cluster may have taken events of its own.
func (t *Table) HasBeenActive() bool { return t.PromotedAt != 0 || t.Line == "" && !t.IsBlank() }

// missedTermOf reports that no gap, open or closed, accounts for the last term of another cluster, which has ended.
func (t *Table) missedTermOf(cluster string, theirs *Table) bool {
	return t.GapOf(cluster).Until+ClocksAgree < theirs.PromotedAt
}

// isSparedBy reports that a gap is a follower's own loss, and that this cluster needs none of its events from that follower.
func (t *Table) isSparedBy(self string, s *Source, g Gap) bool {
	active := s.lead().Active
	relies := active == s.Cluster || t.GapEndOf(s.Cluster) != 0 || t.GapEndOf(active) != 0 || t.Standby != nil && t.IsBehind(s)
	return g.Open() && g.isLossOf(s.Cluster) && !g.Late && t.TakesTurnsWith(self, s) && !relies
}

// regainsBy reports that a source has had all the events of a gap that is open here, with no loss that only it has accepted.
func (t *Table) regainsBy(self string, s *Source, g Gap) bool {
	doubts := func(theirs Gap) bool {
		isLoss := theirs.isLossOf(g.Cluster) || theirs.IsLostRoundOf(g.Cluster)
		return theirs.Open() && theirs.Cluster != self || isLoss && t.findGap(theirs.Cluster) == nil
	}
	return g.Regained != 0 && g.Regained == g.Until && t.GapEndOf(g.Cluster) != 0 && !slices.ContainsFunc(s.Table.Gaps, doubts)
}

// CloseOwnLosses follows EndRestore. A standby lacks nothing by them, once it has restored a source that has all that it had.
func (t *Table) CloseOwnLosses(self string, s *Source) {
	l := s.lead()
	knowsTerm := l.Active == s.Cluster || l.term == s.Table.Term && l.Backup.ID != "" && l.AsOf != 0
	hadMore := func(theirs Gap) bool {
		ours := t.GapOf(theirs.Cluster)
		return theirs.Open() && (theirs.Cluster == self || !ours.Open() || ours.AsOf > theirs.AsOf)
	}
	if !t.Follows(self, s) || s.Cluster == self || !knowsTerm || s.Table.missedTermOf(self, t) || slices.ContainsFunc(s.Table.Gaps, hadMore) {
		return
	}
	for i, g := range t.Gaps {
		if g.isLossOf(self) && !g.Late && s.Table.GapEndOf(g.Cluster) == 0 {
			t.Gaps[i].close()
		}
	}
}

// foldLosses is for a standby that is about to take a gap for all of its source's events. If it never had any others, that covers its losses.
func (t *Table) foldLosses(self string) {
	ofOthers := func(g Gap) bool { return !g.isLossOf(self) }
	if !t.HasBeenActive() && t.Standby.AsOf == 0 && !slices.ContainsFunc(t.Gaps, ofOthers) {
		t.CloseGaps(0)
	}
}
