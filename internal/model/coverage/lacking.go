package coverage

// LatestLacking returns the latest time of any event that another cluster may have acknowledged by some moment, and that this one
// lacks. It returns zero if there is none.
func (t *Table) LatestLacking(by int64) (latest int64) {
	by += ClocksAgree
	if s := t.Standby; s != nil && !s.Final && s.AsOf < by {
		latest = by + DatedAhead
	}
	for _, g := range t.Gaps {
		if g.Open() && g.AsOf < by {
			latest = max(latest, min(g.Until, by)+DatedAhead)
		}
	}
	return latest
}
