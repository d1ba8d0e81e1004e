package backup

import (
	"context"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
)

// A cluster that returns on snapshots from before its lease was turned on has forgotten it. Its backup and its standbys haven't.
// They keep the lease until the cluster has it again, or until an operator turns it off.

const forgottenLeaseWarning = "the cluster has gone back to before its lease was turned on, so the lease is turned on again"

// keepLease has a round's table keep the lease of the round before, if the cluster has forgotten it.
func (w *whole) keepLease(last *whole) {
	if last != nil && w.Coverage.HasForgotten(last.Coverage.Lease) {
		w.Coverage.Lease = last.Coverage.Lease
	}
}

// forgottenLease returns the change that gives an active cluster a lease which some backup has kept, or nil if it hasn't forgotten that.
func (c *command) forgottenLease(t *region.Table, kept region.Lease) *control.SetLease {
	if t.Standby != nil || !t.HasForgotten(kept) {
		return nil
	}
	c.Log.Warn(forgottenLeaseWarning, "lease", kept.URL)
	return &control.SetLease{URL: kept.URL}
}

// restoreLease goes by the cluster's own backup.
func (w *Writer) restoreLease(ctx context.Context, view current.View) {
	if w.last.Whole == nil {
		return
	}
	kept, t := &w.last.Whole.Coverage, view.Map.Coverage
	t.Breaks = t.Breaks.With(kept.Breaks...) // which the map gets only later
	if change := w.forgottenLease(&t, kept.Lease); change != nil {
		w.tell(ctx, view, "its lease", change)
	}
}

// restoreLease goes by that or by its standby's.
func (p *pass) restoreLease(ctx context.Context) (err error) {
	t := &p.view.Map.Coverage
	if !t.TakesTurnsWith(p.view.Map.ID, p.source) {
		return nil
	}
	if change := p.forgottenLease(t, p.source.Table.Lease); change != nil {
		_, err = p.change(ctx, change)
	}
	return err
}

// lease returns the lease that a backup names, or a zero one.
func (m *manifest) lease() region.Lease {
	if m.Whole == nil {
		return region.Lease{}
	}
	return m.Whole.Coverage.Lease
}
