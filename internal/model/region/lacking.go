package region

// LatestLacking returns the latest time of any event that another cluster may have acknowledged by some moment, and that this one
// lacks. It returns zero if there is none.
func (t *Table) LatestLacking(by int64) (latest int64) {
	by += ClocksAgree
	if s := t.Standby; s != nil && !s.Final && s.AsOf < by {
		latest = by + DatedAhead
	}
	for _, g := range t.Gaps {
		if g.Open() && g.AsOf < by || g.Waived {
			latest = max(latest, min(g.Until, by)+DatedAhead)
		}
	}
	return latest
}

// PassesOnErasures reports that this is a standby, and that a cluster which takes events restores its tombstones.
func (t *Table) PassesOnErasures() bool {
	return t.Standby != nil && !t.Standby.Final && t.Standby.ActiveHasErased != nil
}

// OwesErasure reports that such a cluster has yet to show that it has so many.
func (t *Table) OwesErasure(number int) bool {
	return t.PassesOnErasures() && *t.Standby.ActiveHasErased < number
}
