package region

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/platform/invariant"
)

const (
	// Unproven is the start of a break or a gap that may have taken events of any age.
	Unproven = 1
	// mostBreaks bounds a list. Past that, its oldest two become one.
	mostBreaks = 32
)

// A Break is a time after which a shard resumed from disks that nothing vouched for: most of them had been through a reboot,
// or an operator accepted the risk. After a power cut the shard has lost nothing. After a return on snapshots it has lost
// what it acknowledged in that time, and no node can tell the two apart. So a break flags nothing by itself.
type Break struct {
	From  int64 `json:"from_ms"`  // the disks had every event that was acknowledged by then
	Until int64 `json:"until_ms"` // a time after the resume, or Whole until the shard has agreed on one
}

// Breaks are in order, and don't overlap. A list is never changed in place.
type Breaks []Break

// With returns a list that covers some more breaks too.
func (all Breaks) With(more ...Break) (joined Breaks) {
	byStart := func(a, b Break) int { return cmp.Compare(a.From, b.From) }
	for _, b := range slices.SortedFunc(slices.Values(slices.Concat(all, more)), byStart) {
		if last := len(joined) - 1; last >= 0 && b.From <= joined[last].Until {
			joined[last].Until = max(joined[last].Until, b.Until)
		} else {
			joined = append(joined, b)
		}
	}
	for len(joined) > mostBreaks {
		joined[1].From, joined = joined[0].From, joined[1:]
	}
	return joined
}

// Beyond returns the breaks that another list doesn't cover.
func (all Breaks) Beyond(other Breaks) (lacking Breaks) {
	for _, b := range all {
		if !slices.ContainsFunc(other, func(o Break) bool { return o.From <= b.From && b.Until <= o.Until }) {
			lacking = append(lacking, b)
		}
	}
	return lacking
}

// LastEnd returns when the latest break ended, or zero.
func (all Breaks) LastEnd() int64 {
	if all.checkOrder(); len(all) == 0 {
		return 0
	}
	return all[len(all)-1].Until
}

// FirstAfter returns the first break that has ended after some time.
func (all Breaks) FirstAfter(at int64) (_ Break, found bool) {
	if i := slices.IndexFunc(all, func(b Break) bool { return b.Until > at }); i >= 0 {
		return all[i], true
	}
	return Break{}, false
}

// checkOrder is for the methods that take the last break for the latest.
func (all Breaks) checkOrder() {
	for i := 1; invariant.Enabled && i < len(all); i++ {
		invariant.Check(all[i-1].From <= all[i-1].Until && all[i-1].Until < all[i].From, "breaks %v overlap or are out of order", all)
	}
}

// Undated reports that the last break has no end yet.
func (all Breaks) Undated() bool {
	all.checkOrder()
	return len(all) > 0 && all[len(all)-1].Until == Whole
}

// Dated returns a list whose last break ends at some time, unless it has an end.
func (all Breaks) Dated(until int64) Breaks {
	if !all.Undated() {
		return all
	}
	last := len(all) - 1
	return all[:last].With(Break{all[last].From, max(all[last].From, until)})
}

// endedAfter returns the span of the breaks that may have ended after some time.
func (all Breaks) endedAfter(at int64) (span Break, found bool) {
	all.checkOrder()
	i := slices.IndexFunc(all, func(b Break) bool { return b.Until >= at-ClocksAgree })
	if i < 0 {
		return span, false
	}
	return Break{all[i].From, all[len(all)-1].Until}, true
}

// unlistedUntil returns the time up to which the cluster may have had breaks that the table doesn't list, or zero.
func (t *Table) unlistedUntil() int64 {
	if !t.ListsBreaks {
		return Whole
	}
	return t.UpgradedAt
}

// brokeAfter returns the span in which the cluster may have lost events that it acknowledged after some time.
func (t *Table) brokeAfter(at int64) (span Break, found bool) {
	if until := t.unlistedUntil(); until != 0 {
		return t.Breaks.With(Break{Unproven, until}).endedAfter(at)
	}
	return t.Breaks.endedAfter(at)
}

// HasBrokenSince reports whether the cluster may have lost events that it acknowledged after some time.
func (t *Table) HasBrokenSince(at int64) bool {
	_, broke := t.brokeAfter(at)
	return broke
}

// FirstBreak returns a time before which the cluster has had none, or Whole.
func (t *Table) FirstBreak() int64 {
	if span, broke := t.brokeAfter(0); broke {
		return span.From
	}
	return Whole
}

// unbrokenUntil returns a time by which an active cluster surely has the events of its own term.
func (t *Table) unbrokenUntil() int64 {
	if span, broke := t.brokeAfter(t.PromotedAt); broke {
		return max(span.From, t.PromotedAt)
	}
	return Whole
}

// OwnEventsInDoubt returns the times from which the cluster restores its own events, if another has them: its breaks.
// Of the time before it listed those, it takes only what it doesn't vouch for. To take all would double its log.
func (t *Table) OwnEventsInDoubt() Breaks {
	unlisted := Break{t.HasUntil(0), t.unlistedUntil()}
	if t.Standby == nil {
		unlisted.Until = min(unlisted.Until, t.PromotedAt)
	}
	if unlisted.From >= unlisted.Until {
		return t.Breaks
	}
	return t.Breaks.With(unlisted)
}

// BeginListingBreaks is for a cluster that has come to cluster version 3.
func (t *Table) BeginListingBreaks(now int64) {
	for i, g := range t.Gaps {
		t.Gaps[i].Replaced = g.Open() && t.IsOfPromotion(g)
	}
	t.ListsBreaks, t.UpgradedAt = true, now
}

// NoteBreaks adds shards' breaks to a table that lists them.
func (t *Table) NoteBreaks(self string, breaks Breaks) {
	if !t.ListsBreaks {
		return
	}
	if i := slices.IndexFunc(breaks, t.Breaks.lackAnEndOf); i >= 0 && t.Standby != nil {
		if t.Fence.Wanted { // it may have yielded to a promotion before it heard of them
			t.Standby.AsOf = min(t.Standby.AsOf, breaks[i].From)
		}
		t.unloadSince(self, breaks[i].From)
	}
	t.Breaks = t.Breaks.With(breaks...)
}

// lackAnEndOf is false of a break that only joins two listed ones, as a shard's oldest may.
func (all Breaks) lackAnEndOf(b Break) bool {
	return Breaks{{b.From, b.From}, {b.Until, b.Until}}.Beyond(all) != nil
}

// AfterUpgrade returns a time that is later than any rewind from before the cluster began to list its breaks.
func (t *Table) AfterUpgrade() int64 { return t.UpgradedAt + DatedAhead + 2*ClocksAgree }

// MayHaveHole reports that the cluster may have followed another before then, and has yet to load those events again.
// A standby that went back to snapshots in the middle of a pass skipped some, and nothing tells it from one that didn't.
func (t *Table) MayHaveHole() bool {
	return t.UpgradedAt != 0 && (t.Line != "" || t.Term != 0) && t.Positions.From < t.AfterUpgrade()
}

// MayStillHaveHole is MayHaveHole, but stays true from the rewind until a restore has ended. Only that end notes a position's Erased.
func (t *Table) MayStillHaveHole() bool {
	hasEnded := slices.ContainsFunc(t.Positions.Backups, func(p Position) bool { return p.Erased != nil })
	return t.MayHaveHole() || t.UpgradedAt != 0 && (t.Line != "" || t.Term != 0) && !hasEnded
}
