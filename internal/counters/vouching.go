package counters

import (
	"slices"

	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/runs"
)

// Each cut names the replica that recomputes its step, and that sends the others a voucher. A replica recomputes for itself
// whatever has no voucher in time, or one that doesn't hold. See journal/recomputing-in-turn.md.

// Once mostUnvouched provisional runs have gathered, a replica waits for no voucher, and puts off the turns for any later runs.
const mostUnvouched = 3 * mostProvisional

// turns keeps a replica's vouchers, and tells the recomputer which provisional runs to take next.
type turns struct {
	*core
	vouchers []recompute.Voucher // the latest, its own included
}

// note takes a voucher, whose cut may be still to come.
func (t *turns) note(v recompute.Voucher) { t.vouchers = latest(append(t.vouchers, v), mostCuts) }

// answer returns what the named replica has said of a run's step, or nil.
func (t *turns) answer(run *runs.Run) *recompute.Voucher {
	if at := slices.IndexFunc(t.vouchers, func(v recompute.Voucher) bool { return v.Through == run.Through }); at >= 0 {
		return &t.vouchers[at]
	}
	return nil
}

// vouched returns the first of some provisional runs, for as long as each has a voucher. The recompute finds out whether those hold.
func (t *turns) vouched(provisional runs.Set) runs.Set {
	for i, run := range provisional {
		if v := t.answer(run); v == nil || v.Declines() || run.Displaces() {
			return provisional[:i]
		}
	}
	return provisional
}

// awaits reports that the voucher for the first of some provisional runs may yet come, and that few enough wait behind it.
func (t *turns) awaits(provisional runs.Set) bool {
	first := provisional[0]
	return len(provisional) < mostUnvouched && !first.Displaces() && t.cuts.at(first.Through) != nil && t.answer(first) == nil
}

// beforeNextCut returns the first of some provisional runs, and those after it for which no voucher can come.
// A job that took more would hold up this replica's turn, and would miss the vouchers that come while it runs.
func (t *turns) beforeNextCut(provisional runs.Set) runs.Set {
	for i, run := range provisional.BeforeDisplacing() {
		if i > 0 && t.cuts.at(run.Through) != nil {
			return provisional[:i]
		}
	}
	return provisional
}

// next returns the run among some provisional ones that this replica should now recompute for its peers, or nil.
func (t *turns) next(provisional runs.Set) *runs.Run {
	for _, run := range provisional[:min(len(provisional), mostUnvouched)] {
		if c := t.cuts.at(run.Through); c != nil && c.turnOwed {
			return run
		}
	}
	return nil
}

// end tells the peers how a turn has come out.
func (t *turns) end(v recompute.Voucher) {
	if c := t.cuts.at(v.Through); c != nil {
		c.turnOwed = false
	}
	t.note(v)
	t.Announce(v)
}

// declineUseless ends the turns that can give no voucher soon, so that the peers don't wait for one.
// None would hold on top of a run that is sure to be written again.
func (t *turns) declineUseless() {
	for _, c := range t.cuts {
		if !c.turnOwed || c.index > t.stream.Position() {
			continue
		}
		endsARun := t.catalog.current.Provisional().BeforeDisplacing().Covering(c.index).Through() == c.index
		if !endsARun || t.setting.Unamended != nil || t.recovering() {
			t.end(recompute.Voucher{Through: c.index})
		}
	}
}
