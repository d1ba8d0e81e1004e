package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
)

const (
	retryPause = 500 * time.Millisecond
	warnEvery  = 10 * time.Second
)

// A command is one run of a backup or a restore, with what its loops share.
type command struct {
	Options

	mu                 sync.Mutex
	progressed, warned time.Time
}

// Persist repeats a step that fails, unless it was refused.
func (o *Options) Persist(ctx context.Context, step func() error) error {
	return (&command{Options: *o}).persist(ctx, step)
}

// persist gives up once the command has made no progress within its patience.
func (c *command) persist(ctx context.Context, step func() error) error {
	for began := time.Now(); ; time.Sleep(retryPause) {
		err := step()
		if err == nil || ctx.Err() != nil || isRefusal(err) || c.isOutOfPatience(began) {
			return err
		}
		c.warn("a step failed, and is tried again", "error", err)
	}
}

func isRefusal(err error) bool {
	answer, _ := errors.AsType[*transfer.Error](err)
	return errors.As(err, new(refusalError)) || answer != nil && (answer.Status == http.StatusUnauthorized || answer.Status == http.StatusForbidden)
}

func (c *command) noteProgress() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progressed = time.Now()
}

func (c *command) isOutOfPatience(began time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Patience != 0 && min(time.Since(began), time.Since(c.progressed)) > c.Patience
}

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
