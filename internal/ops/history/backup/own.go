package backup

import (
	"context"
	"fmt"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/history/transfer"
)

// tell gives a cluster news of its own backups, unless that would change nothing.
func tell(ctx context.Context, c *transfer.Sender, view current.View, news coverage.OwnNews) error {
	change := control.CoverageChange{Life: view.Map.Life(), Own: &news}
	next, err := control.ChangeCoverage(view.Map, change, view.Clock.Millis())
	if next != nil {
		_, err = c.ChangeCoverage(ctx, view.Map, change)
	}
	return err
}

// checkNew takes an empty place that the cluster has backed up to for one that isn't mounted. A backup begun there would hide any promotion.
func (w *Writer) checkNew(ctx context.Context) error {
	view, err := w.Cluster.View(ctx)
	if err != nil || w.New || !view.Map.Coverage.Own.HasBackedUpTo(w.Store.URL()) {
		return err
	}
	err = fmt.Errorf("this cluster has backed up to %s, and there is no backup there now. Mount it, or pass --new if it is gone", w.Store.URL())
	if w.Patience != 0 {
		return refusalError{err}
	}
	return err
}

// noteStandby tells an active cluster that the source follows it. That is no look for a promotion, since the source's backup may be old.
func (p *pass) noteStandby(ctx context.Context) error {
	m := p.view.Map
	if id := m.Coverage.BackupFollowedBy(m.ID, p.source); id != "" && !p.view.AwaitsLook {
		return tell(ctx, p.Cluster, p.view, coverage.OwnNews{At: p.view.Clock.Millis(), Followed: id})
	}
	return nil
}
