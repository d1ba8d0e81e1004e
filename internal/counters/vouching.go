package counters

import (
	"slices"

	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/runs"
)

// Each cut names the replica that recomputes its step in place of its stream, and that sends the others a voucher. They send it back
// if their streams agree. A replica recomputes for itself whatever has no voucher in time, or one that doesn't hold. See journal/recomputing-in-turn.md.

// Once mostUnvouched provisional runs have gathered, a replica stops waiting for vouchers, and recomputes for itself.
const mostUnvouched = 3 * mostProvisional

// turns keeps a replica's vouchers, and tells the recomputer which provisional runs to take next.
type turns struct {
	*core
	vouchers []recompute.Voucher // the latest
	taken    int64               // turns that have given a voucher
}

// note keeps a voucher. It may arrive before this replica has applied its cut.
func (t *turns) note(v recompute.Voucher) {
	if known := t.answer(v.Through); known == nil {
		t.vouchers = latest(append(t.vouchers, v), mostCuts)
	} else if known.Declines() {
		*known = v
	}
}

// answer returns what the replica has heard of the step that ends at an entry, or nil.
func (t *turns) answer(through uint64) *recompute.Voucher {
	if at := slices.IndexFunc(t.vouchers, func(v recompute.Voucher) bool { return v.Through == through }); at >= 0 {
		return &t.vouchers[at]
	}
	return nil
}

// vouched returns the first of some provisional runs, for as long as each has a voucher. The recompute finds out whether those hold.
func (t *turns) vouched(provisional runs.Set) runs.Set {
	for i, run := range provisional {
		if v := t.answer(run.Through); v == nil || v.Declines() || run.Displaces() {
			return provisional[:i]
		}
	}
	return provisional
}

// awaits reports that the voucher for the first of some provisional runs may yet come, and that few enough wait behind it.
func (t *turns) awaits(provisional runs.Set) bool {
	first := provisional[0]
	return len(provisional) < mostUnvouched && !first.Displaces() && t.cuts.at(first.Through) != nil && t.answer(first.Through) == nil
}

// beforeNextCut returns the first of some provisional runs, and those after it for which no voucher can come.
// A job that took more would miss the vouchers that come while it runs.
func (t *turns) beforeNextCut(provisional runs.Set) runs.Set {
	for i, run := range provisional.BeforeDisplacing() {
		if i > 0 && t.cuts.at(run.Through) != nil {
			return provisional[:i]
		}
	}
	return provisional
}

// isOwn reports that the step which ends at an entry is this replica's to recompute, and that its voucher could hold. No
// voucher holds for a step on top of a run that is sure to be written again.
func (t *turns) isOwn(through uint64) bool {
	c, beneath := t.cuts.at(through), t.catalog.current.Provisional()
	return c != nil && c.ownTurn && !slices.ContainsFunc(beneath, (*runs.Run).Displaces) && t.setting.Unamended == nil && !t.recovering()
}

// end tells the peers how a turn has come out. The replica keeps no voucher of its own: only a peer can show that its fold was right.
func (t *turns) end(v recompute.Voucher) {
	if v.Declines() {
		t.note(v)
	} else {
		t.taken++
	}
	if c := t.cuts.at(v.Through); c != nil {
		c.answered = true
	}
	t.Announce(v)
}

// answerCuts answers the peers about each cut that the stream has passed. If the cut was this replica's turn and it didn't
// take that, it declines, so that nobody waits for a voucher.
// If a peer has sent a voucher and the stream has written the same files, it sends the voucher back. That is the second
// opinion which the peer waits for.
func (t *turns) answerCuts() {
	for i := range t.cuts {
		c := &t.cuts[i]
		if c.answered || c.index > t.stream.Position() {
			continue
		}
		if c.ownTurn {
			t.end(recompute.Voucher{Through: c.index})
		} else if v := t.answer(c.index); v != nil && !v.Declines() {
			if c.answered = true; t.hasFilesOf(v) {
				t.Announce(*v)
			}
		}
	}
}

func (t *turns) hasFilesOf(v *recompute.Voucher) bool {
	upTo := t.catalog.current.Provisional().Covering(v.Through)
	return len(upTo) > 0 && recompute.Digest(t.setting.Rules, t.catalog.files().Part(upTo[len(upTo)-1:])) == v.Step
}
