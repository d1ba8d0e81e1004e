package node

import (
	"context"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/explain"
	"example.com/velocity/internal/replica/inspect"
)

// Explain lists what makes up a feature's value on the local replica, which by then holds every acknowledged event.
// query has the fields of the key. It blocks.
func (n *Node) Explain(
	ctx context.Context, id cluster.ShardID, name string, query event.Event, page explain.Page,
) (report *explain.Report, err error) {
	r, err := n.complete(ctx, id)
	if err != nil {
		return nil, err
	}
	var figure *inspect.Figure
	done := make(chan error, 1)
	r.ReadFigure(name, query, completePatience, func(read *inspect.Figure, err error) {
		figure = read
		done <- err
	})
	select {
	case err = <-done:
	case <-time.After(completePatience):
		err = ErrNotHere
	}
	if err != nil {
		return nil, err
	}
	err = r.Inspect(func(v inspect.View) error {
		report, err = v.Explain(ctx, figure, page)
		return err
	})
	return report, err
}

// FindIDs searches the local replica's log for the texts of some event ids. It blocks.
func (n *Node) FindIDs(ctx context.Context, id cluster.ShardID, search explain.Search) (texts map[string]string, err error) {
	if _, err := n.complete(ctx, id); err != nil {
		return nil, err
	}
	err = n.inspect(id, func(v inspect.View) error {
		texts, err = v.FindIDs(ctx, search)
		return err
	})
	return texts, err
}

// Sight searches the local replica's log for what some tombstones' marks would erase from the events dated from since on. It blocks.
func (n *Node) Sight(ctx context.Context, id cluster.ShardID, marks []event.Hash, since int64) (found inspect.Sightings, err error) {
	if _, err := n.complete(ctx, id); err != nil {
		return nil, err
	}
	err = n.inspect(id, func(v inspect.View) error {
		found, err = v.Sight(ctx, n.config.Marker, marks, n.Map().LatestFeatures().FieldNames(), since)
		return err
	})
	return found, err
}
