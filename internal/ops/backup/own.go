package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
)

// noteWithin is short, since a backup is most needed when the control shard has no majority.
const noteWithin = 3 * time.Second

// tell makes a change, unless the cluster has it. If that fails, the next round tries again.
func (c *command) tell(ctx context.Context, view current.View, what string, change control.CoverageChange) {
	change.GoBy(control.BasisOf(view.Map))
	next, err := change.Apply(view.Map, view.Clock.Millis())
	if next != nil {
		ctx, cancel := context.WithTimeout(ctx, noteWithin)
		defer cancel()
		_, err = c.Cluster.Change(ctx, view.Map, change)
	}
	if err != nil {
		c.Log.Warn("the cluster has yet to note "+what, "error", err)
	}
}

// noteStandby tells an active cluster that the source follows it: now and then, and at once if it has been down since the last word,
// or the source has restored more erasures.
func (p *pass) noteStandby(ctx context.Context) {
	m := p.view.Map
	f := m.Coverage.AsFollower(m.ID, p.source, p.view.Clock.Millis())
	if f == nil || p.source.AsOf == p.notedAsOf {
		return
	}
	change := &control.NoteStandby{Source: *p.source}
	if erased := p.erasedBySource(); erased != nil {
		f.Erased, change.HasErased = *erased, erased
	}
	ctx, cancel := context.WithTimeout(ctx, noteWithin)
	defer cancel()
	if p.notedAsOf = p.source.AsOf; m.Coverage.Own.KnowsOf(*f) {
		if _, standbys := unchecked(ctx, p.Cluster); !slices.ContainsFunc(standbys, func(s region.Follower) bool { return s.Cluster == f.Cluster }) {
			return
		}
	}
	if _, err := p.change(ctx, change); err != nil {
		p.notedAsOf = 0
		p.warn("the cluster has yet to note that it has a standby", "error", err)
	}
}

// checkNew takes an empty place that the cluster has backed up to for one that isn't mounted. A backup begun there would hide any promotion.
func (w *Writer) checkNew(ctx context.Context) error {
	view, err := w.Cluster.View(ctx)
	if err != nil || w.New || !view.Map.Coverage.Own.HasBackedUpTo(w.Store.URL()) {
		return err
	}
	return w.unlessFollowing(fmt.Errorf("this cluster has backed up to %s, and there is no backup there now. Mount it, or pass --new if it is gone", w.Store.URL()))
}
