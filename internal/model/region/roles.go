package region

import (
	"cmp"
	"fmt"
)

// A Mark is what a promotion leaves in the backup of the cluster that was active.
type Mark struct {
	By   string `json:"by"`   // the cluster that was promoted
	Term uint64 `json:"term"` // that it began
	At   int64  `json:"at_ms"`
}

// Beats reports that this is the promotion that stands. Two that were forced may share a term, and even a time.
func (m Mark) Beats(other Mark) bool {
	return cmp.Or(cmp.Compare(m.Term, other.Term), cmp.Compare(m.At, other.At), cmp.Compare(m.By, other.By)) > 0
}

// Promotion returns the mark of a cluster whose term it is.
func (t *Table) Promotion(self string) Mark { return Mark{self, t.Term, t.PromotedAt} }

// Demote makes an active cluster a standby. It has every event so far, but another may be promoted at any time.
func (t *Table) Demote(self string, now int64) {
	if t.Standby == nil {
		t.Standby, t.Fence = &Standby{Active: self, AsOf: now}, Fence{Wanted: true}
	}
}

// AwaitsFinalBackup reports that the cluster has been demoted, and has yet to name the backup in which its successor claims the next term.
func (t *Table) AwaitsFinalBackup(self string) bool {
	return t.Stopped() && t.Standby.Active == self && !t.Standby.Final
}

// NameFinalBackup names that backup. There is only one, however many the cluster has.
func (t *Table) NameFinalBackup(self string, backup Place) {
	if t.AwaitsFinalBackup(self) {
		t.Standby.Backup, t.Standby.Final = backup, true
	}
}

// IsOvertakenBy reports whether a mark tells of another cluster's promotion, which the table lacks.
func (t *Table) IsOvertakenBy(self string, m Mark) bool {
	return m.By != self && (m.Term > t.Term || t.Standby == nil && m.Term != 0 && m.Beats(t.Promotion(self)))
}

// Overtaker returns a promotion that a source knows of, and to which this active cluster must yield. It returns nil if there is none.
func (t *Table) Overtaker(self string, s *Source) *Mark {
	m := s.LatestPromotion()
	switch {
	case m.By == s.Cluster && m.Term == s.Table.Term:
		m.At = s.Table.PromotedAt
	case m.By == s.Mark.By && m.Term == s.Mark.Term:
		m.At = s.Mark.At
	default: // the source doesn't know when it was
		m.At = 0
	}
	if t.Standby != nil || !t.TakesTurnsWith(self, s) || !t.IsOvertakenBy(self, m) {
		return nil
	}
	return &m
}

// OwesMarkTo reports that this cluster is active, and that a source which could take events has yet to be told so.
func (t *Table) OwesMarkTo(self string, s *Source) bool {
	ours := t.Promotion(self)
	mayTakeEvents := t.PromotedPast == s.Backup.ID || s.Table.Standby == nil && t.TakesTurnsWith(self, s)
	return t.Standby == nil && mayTakeEvents && s.Table.IsOvertakenBy(s.Cluster, ours) &&
		ours.Beats(s.Mark) && (s.Mark.By != self || s.Mark.Term != t.Term)
}

// Yield takes in another cluster's promotion. This one may lack its events from then on.
func (t *Table) Yield(self string, m Mark, now int64) {
	if !t.IsOvertakenBy(self, m) {
		return
	}
	asOf := t.completeBefore(m)
	if t.Demote(self, now); asOf < t.Standby.AsOf {
		t.Standby.AsOf, t.Fence = asOf, Fence{Wanted: true}
	}
	t.Term, t.Standby.Active, t.Standby.Backup, t.Standby.Final = m.Term, m.By, Place{}, false
}

// completeBefore returns a time past which a cluster that a promotion has overtaken may lack events.
func (t *Table) completeBefore(m Mark) int64 {
	switch {
	case t.Standby != nil:
		return m.At
	case m.Term > t.Term+1: // the term between may have begun at any time
		return min(m.At, t.PromotedAt)
	}
	return min(m.At, t.unbrokenUntil())
}

// Promote makes a standby active. Unless it has claimed a final backup, it lacks what the active cluster took since AsOf.
func (t *Table) Promote(self string, claimed bool, now int64) {
	s := t.Standby
	switch {
	case s == nil:
		return
	case s.Active == self && claimed:
	case s.Active == self: // who knows which other was promoted meanwhile
		t.widenGap("", s.AsOf, now)
	case claimed:
		t.setAside(t.GapOf(s.Active))
		t.widenGap(s.Active, s.AsOf, now).close()
	default:
		t.foldLosses(self)
		t.widenGap(s.Active, s.AsOf, now)
	}
	t.Own.Followed, t.Positions.Checkpoints = t.followersOncePromoted(self, claimed, now), nil
	t.Term, t.PromotedAt, t.PromotedPast, t.Standby = t.Term+1, now, s.Backup.ID, nil
}

// followersOncePromoted returns the standbys that a planned promotion leaves, which could be promoted in their turn.
func (t *Table) followersOncePromoted(self string, claimed bool, now int64) []Follower {
	switch s := t.Standby; {
	case claimed && s.Active == self:
		return t.Own.Followed
	case claimed && s.ActiveHasErased != nil: // the former active cluster restores this one's backup
		return []Follower{{Cluster: s.Active, URL: s.Backup.URL, AsOf: now, Since: now, Erased: *s.ActiveHasErased}}
	}
	return nil
}

// setAside gives a gap that a final backup has left open a name of its own, so that claiming the backup doesn't close it.
// A lost round may be from the very time of its start, so the name has its end too.
func (t *Table) setAside(g Gap) {
	if g.Open() {
		t.Gaps = append(t.Gaps, Gap{Cluster: fmt.Sprint(g.Cluster, "@", g.AsOf, "-", g.Until), AsOf: g.AsOf, Until: g.Until, Broken: t.ListsBreaks})
	}
}

// widenGap notes that the cluster lacks another's events of this term, from one time to another.
func (t *Table) widenGap(cluster string, asOf, until int64) *Gap {
	g := t.gap(cluster)
	if !g.Open() {
		g.AsOf = asOf
	}
	g.Term, g.Until, g.Replaced = t.Term, max(g.Until, until, g.AsOf+1), t.ListsBreaks
	return g
}
