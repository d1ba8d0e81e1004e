package kafka

import (
	"context"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/importer"
)

// A Pool is what a consumer needs of a pool.Pool, which stores live events.
type Pool interface {
	Widen(windows int)
	NewBatcher() *pool.Batcher
	Submit(*coordinator.Call)
	Map() *cluster.Map
	Adopt(*cluster.Map)
	Hasher() *event.Hasher
}

// A Loader is what a consumer needs of an importer.Loader, which stores old events and asks the cluster's nodes.
type Loader interface {
	Load(context.Context, []*intake.Event, importer.Scrubber) ([]importer.Result, error)
	Breaks(context.Context) (region.Breaks, error)
	Clock(context.Context) (current.Clock, error)
	CheckAccess(context.Context) error
	WithTombstones(context.Context, *cluster.Map) (*cluster.Map, error)
	NoteTopics(context.Context, cluster.Topics) error
}
