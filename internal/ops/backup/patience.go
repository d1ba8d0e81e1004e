package backup

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
)

const (
	retryPause = 500 * time.Millisecond
	warnEvery  = 10 * time.Second
)

// A command is one run of a backup or a restore, with what its loops share.
type command struct {
	Options

	worked rpc.Progress
	mu     sync.Mutex
	warned time.Time
}

// Persist repeats a step that fails, unless the command itself has refused to go on.
func (o *Options) Persist(ctx context.Context, step func() error) error {
	return (&command{Options: *o}).persist(ctx, step)
}

// persist outlasts the nodes' refusals, since each step begins with a new look at the cluster.
func (c *command) persist(ctx context.Context, step func() error) error {
	return rpc.Retry{
		Patience: cmp.Or(c.Patience, rpc.Forever), Pause: retryPause, Progress: &c.worked, Varies: true,
		Retrying: func(err error) { c.warn("a step failed, and is tried again", "error", err) },
	}.Do(ctx, step)
}

func (c *command) noteProgress() { c.worked.Note() }

// warn logs only now and then.
func (c *command) warn(message string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.warned) > warnEvery {
		c.Log.Warn(message, args...)
		c.warned = time.Now()
	}
}

// await is awaitMap for a step of persist, which it fails after a while so that the wait is logged, and has an end.
func (c *command) await(ctx context.Context, what string, done func(*cluster.Map) bool) (current.View, error) {
	began := time.Now()
	view, err := awaitMap(ctx, c.Cluster, func(m *cluster.Map) bool { return done(m) || time.Since(began) > warnEvery })
	if err == nil && !done(view.Map) {
		err = fmt.Errorf("still waiting for %s", what)
	}
	return view, err
}
