package coverage

// A Mark is what a promotion leaves in the backup of the cluster that was active.
type Mark struct {
	By   string `json:"by"`   // the cluster that was promoted
	Term uint64 `json:"term"` // that it began
	At   int64  `json:"at_ms"`
}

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

// IsOvertakenBy reports whether a mark tells of a promotion that the table lacks. Two that were forced may share a term.
func (t *Table) IsOvertakenBy(m Mark) bool {
	return m.Term > t.Term || m.Term == t.Term && t.Standby == nil && m.Term != 0 && m.At > t.PromotedAt
}

// Yield takes in another cluster's promotion. This one may lack its events from then on.
func (t *Table) Yield(self string, m Mark, now int64) {
	if m.By == self || !t.IsOvertakenBy(m) {
		return
	}
	t.Demote(self, now)
	if m.At < t.Standby.AsOf {
		t.Standby.AsOf, t.Fence = m.At, Fence{Wanted: true}
	}
	t.Term, t.Standby.Active, t.Standby.Backup, t.Standby.Final = m.Term, m.By, Place{}, false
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
		t.widenGap(s.Active, s.AsOf, now).close()
	default:
		t.widenGap(s.Active, s.AsOf, now)
	}
	t.Term, t.PromotedAt, t.PromotedPast, t.Standby = t.Term+1, now, s.Backup.ID, nil
}

// widenGap notes that the cluster lacks another's events of this term, from one time to another.
func (t *Table) widenGap(cluster string, asOf, until int64) *Gap {
	g := t.gap(cluster)
	if !g.Open() {
		g.AsOf = asOf
	}
	g.Term, g.Until = t.Term, max(g.Until, until, g.AsOf+1)
	return g
}
