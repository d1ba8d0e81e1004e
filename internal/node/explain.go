package node

import (
	"context"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

// Explain lists what makes up a feature's value on the local replica, which by then holds every acknowledged event.
// query has the fields of the key.
func (o Operator) Explain(
	ctx context.Context, id cluster.ShardID, name string, query event.Event, page explain.Page,
) (*explain.Report, error) {
	if err := o.complete(ctx, id); err != nil {
		return nil, err
	}
	figure, err := o.readFigure(ctx, id, name, query)
	if err == nil && figure.Unsure {
		if err = o.Recompute(ctx, id); err == nil {
			figure, err = o.readFigure(ctx, id, name, query)
		}
	}
	if err != nil {
		return nil, err
	}
	return o.recount(ctx, id, figure, page)
}

func (o Operator) readFigure(ctx context.Context, id cluster.ShardID, name string, query event.Event) (*inspect.Figure, error) {
	var figure *inspect.Figure
	err := o.patiently(ctx, id, func(r *replica.Replica, done func(error)) {
		r.Inspector().ReadFigure(name, query, completePatience, func(read *inspect.Figure, err error) {
			figure = read
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	figure.Feature = o.Map().Features.WithSince(figure.Feature)
	return figure, nil
}

func (o Operator) recount(ctx context.Context, id cluster.ShardID, figure *inspect.Figure, page explain.Page) (report *explain.Report, err error) {
	err = o.read(ctx, id, false, o.node.explaining.Within(ctx, func(v inspect.View) error {
		report, err = v.Explain(ctx, figure, page)
		return err
	}))
	return report, err
}

// Past searches the local replica's log for a key's events as of an earlier time.
func (o Operator) Past(ctx context.Context, id cluster.ShardID, q inspect.PastQuery) (past explain.Past, err error) {
	err = o.readLog(ctx, id, o.node.explaining.Within(ctx, func(v inspect.View) error {
		v.ReleaseRuns()
		past, err = v.Past(ctx, q)
		return err
	}))
	return past, err
}

// FindIDs searches the local replica's log for the texts of some event ids.
func (o Operator) FindIDs(ctx context.Context, id cluster.ShardID, search explain.Search) (texts map[string]string, err error) {
	err = o.readLog(ctx, id, func(v inspect.View) error {
		texts, err = v.FindIDs(ctx, search)
		return err
	})
	return texts, err
}

// Whole searches the local replica's log for copies with all their fields.
func (o Operator) Whole(ctx context.Context, id cluster.ShardID, q inspect.WholeQuery) (copies []inspect.WholeCopy, err error) {
	err = o.readLog(ctx, id, o.node.explaining.Within(ctx, func(v inspect.View) error {
		copies, err = v.Whole(ctx, q)
		return err
	}))
	return copies, err
}

// Sight searches the local replica's log for what an erasure would take.
func (o Operator) Sight(ctx context.Context, id cluster.ShardID, q *inspect.Query) (found *inspect.Found, err error) {
	err = o.readLog(ctx, id, func(v inspect.View) error {
		found, err = v.Sight(ctx, o.node.config.Hasher.Marker(), q)
		return err
	})
	return found, err
}
