package backup

import (
	"context"
	"fmt"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/ops/current"
)

// noteWithin is short, since a backup is most needed when the control shard has no majority.
const noteWithin = 3 * time.Second

// notePlace tells the cluster of this backup, unless it knows. If that fails, the next round tries again.
func (w *Writer) notePlace(ctx context.Context, view current.View) {
	change := control.CoverageChange{Life: view.Map.Life(), Wrote: &coverage.Place{URL: w.Store.URL(), ID: w.last.ID}}
	next, err := control.ChangeCoverage(view.Map, change, view.Clock.Millis())
	if next != nil {
		ctx, cancel := context.WithTimeout(ctx, noteWithin)
		defer cancel()
		_, err = w.Cluster.ChangeCoverage(ctx, view.Map, change)
	}
	if err != nil {
		w.Log.Warn("the cluster has yet to note where its backup is", "error", err)
	}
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
