package missing

import "strings"

// What a lean log has been pruned of is a gap, like the copies that have expired, so it is recorded among those.

// PrunedName returns the name in Expired for an event type's pruned identifier, or with no field for its whole events.
func PrunedName(eventType, field string) string { return eventType + "/" + field }

// prunedNames returns those of all that a feature reads.
func (n Names) prunedNames(r *Reader) (names []string) {
	for _, eventType := range r.Events {
		names = append(names, PrunedName(eventType, ""))
		for number, field := range n.Fields {
			if r.Fields.Has(uint8(number)) {
				names = append(names, PrunedName(eventType, field))
			}
		}
	}
	return names
}

// prunedType returns the event type in such a name, or false for any other name.
func prunedType(name string) (string, bool) {
	eventType, _, pruned := strings.Cut(name, "/")
	return eventType, pruned
}

// PrunedAfter returns the gaps of pruning that end after a time.
func (g *Gaps) PrunedAfter(start int64) (later Gaps) {
	for name, end := range g.Expired {
		if _, pruned := prunedType(name); pruned && end > start {
			later.Expired.Raise(name, end)
		}
	}
	return later
}

// recordedPruning returns the gaps of pruning that the table holds.
func (t Table) recordedPruning() Gaps { return (&Gaps{Expired: t.Expired}).PrunedAfter(0) }

// PruningFor returns a time before which copies that a feature reads may have been pruned, by the table or by some gaps that
// it has yet to record.
func (t Table) PruningFor(n Names, r *Reader, lately Gaps) (before int64) {
	for ; r != nil; r = r.Resets {
		for _, name := range n.prunedNames(r) {
			before = max(before, lately.Expired[name], t.Expired[name], t.Waived.expiredFor(r, name))
		}
	}
	return before
}
