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

// restoreLease gives an active cluster the lease that its backup has kept.
func (w *Writer) restoreLease(ctx context.Context, view current.View) {
	if w.last.Whole == nil {
		return
	}
	kept, t := &w.last.Whole.Coverage, view.Map.Coverage
	t.Breaks = t.Breaks.With(kept.Breaks...) // which the map gets only later
	if t.Standby == nil && t.HasForgotten(kept.Lease) {
		w.Log.Warn(forgottenLeaseWarning, "lease", kept.Lease.URL)
		w.tell(ctx, view, "its lease", &control.SetLease{URL: kept.Lease.URL})
	}
}

// restoreLease gives an active cluster the lease that its standby, or its own backup, has kept.
func (p *pass) restoreLease(ctx context.Context) error {
	t, kept := &p.view.Map.Coverage, p.source.Table.Lease
	if t.Standby != nil || !t.TakesTurnsWith(p.view.Map.ID, p.source) || !t.HasForgotten(kept) {
		return nil
	}
	p.Log.Warn(forgottenLeaseWarning, "lease", kept.URL)
	_, err := p.change(ctx, &control.SetLease{URL: kept.URL})
	return err
}

// lease returns the lease that a backup names, or a zero one.
func (m *manifest) lease() region.Lease {
	if m.Whole == nil {
		return region.Lease{}
	}
	return m.Whole.Coverage.Lease
}
