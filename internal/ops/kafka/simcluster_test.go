//go:build synctests

package kafka

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/importer"
)

var errDown = errors.New("the cluster is down")

// A rollback is the last one that took an event. storedAt is by the cluster's clock.
type rollback struct {
	storedAt int64
	at       time.Time
}

// A simCluster remembers when it stored each id.
type simCluster struct {
	defs  *feature.Set
	ahead time.Duration // of the consumers' clocks

	mu        sync.Mutex
	stored    map[string]int64
	lost      map[string]rollback
	downUntil time.Time
	breaks    region.Breaks // that its shards have
	mapped    region.Breaks // that its map has, a little later
}

func (c *simCluster) now() int64 { return time.Now().Add(c.ahead).UnixMilli() }

// goBack returns to snapshots of some age.
func (c *simCluster) goBack(age, mapLag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.now() - age.Milliseconds()
	for id, storedAt := range c.stored {
		if storedAt > from {
			c.lost[id] = rollback{storedAt, time.Now()}
			delete(c.stored, id)
		}
	}
	c.breaks = c.breaks.With(region.Break{From: from, Until: c.now()})
	time.AfterFunc(mapLag, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mapped = c.breaks
	})
}

// A simLink is one consumer's way to the cluster. It takes every event for an old one.
type simLink struct {
	Pool
	Loader
	cluster *simCluster
	alive   context.Context
}

func (simLink) Widen(int)                                        {}
func (simLink) NewBatcher() *pool.Batcher                        { return nil }
func (simLink) CheckAccess(context.Context) error                { return nil }
func (simLink) NoteTopics(context.Context, cluster.Topics) error { return nil }

func (l simLink) Map() *cluster.Map {
	l.cluster.mu.Lock()
	defer l.cluster.mu.Unlock()
	return &cluster.Map{Coverage: region.Table{Breaks: l.cluster.mapped}}
}

// ask runs a function in the cluster, between two delays.
func (l simLink) ask(do func(*simCluster)) error {
	time.Sleep(20 * time.Millisecond)
	defer time.Sleep(20 * time.Millisecond)
	l.cluster.mu.Lock()
	defer l.cluster.mu.Unlock()
	if l.alive.Err() != nil || time.Now().Before(l.cluster.downUntil) {
		return errDown
	}
	do(l.cluster)
	return nil
}

func (l simLink) Breaks(context.Context) (breaks region.Breaks, err error) {
	err = l.ask(func(c *simCluster) { breaks = c.breaks })
	return breaks, err
}

func (l simLink) Clock(context.Context) (clock current.Clock, err error) {
	err = l.ask(func(c *simCluster) { clock = current.NewClock(c.now()) })
	return clock, err
}

// Load checks each event as a live one is checked, which is stricter.
func (l simLink) Load(_ context.Context, events []*intake.Event, _ importer.Scrubber) ([]importer.Result, error) {
	results := make([]importer.Result, len(events))
	return results, l.ask(func(c *simCluster) {
		for i, e := range events {
			var request intake.Request
			if results[i].Mistake = request.Record(c.defs, event.NewHasher(nil), e, c.now()); results[i].Mistake == nil {
				results[i].Mistake = request.Choose(e.Windows, c.now())
			}
			if _, has := c.stored[e.ID]; !has && results[i].Mistake == nil {
				c.stored[e.ID] = c.now()
			}
		}
	})
}
