package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/ops/history/objects"
	"example.com/velocity/internal/ops/history/transfer"
)

const watchEvery = 500 * time.Millisecond

// A Lookout tells a cluster that has been down when its backup shows that no standby was promoted meanwhile.
// It works beside a Writer, which needs every shard, and which demotes the cluster if one was.
type Lookout struct {
	Store   objects.Store
	Cluster *transfer.Sender
	// Open reaches a standby's own backup.
	Open func(url string) (objects.Store, error)
	Log  *slog.Logger
}

// Watch looks again and again. The function that it returns ends that, after a last look unless ctx has ended.
func (l Lookout) Watch(ctx context.Context) (stop func()) {
	c := &command{Options: Options{Log: l.Log}}
	look := func(ctx context.Context) {
		if err := l.look(ctx); err != nil && ctx.Err() == nil {
			c.warn("the cluster's values stay stale, since its standby may have been promoted while it was down", "error", err)
		}
	}
	watching, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		_ = repeat(watching, watchEvery, func() error { // no step fails
			look(watching)
			return nil
		})
	})
	return func() {
		cancel()
		watcher.Wait()
		look(ctx)
	}
}

func (l Lookout) look(ctx context.Context) error {
	uptime, standbys := unchecked(ctx, l.Cluster)
	if len(standbys) == 0 {
		return nil
	}
	own, err := readSource(ctx, l.Store, finalWithin)
	if err != nil {
		return fmt.Errorf("the backup can't be read: %w", err)
	}
	standbys = slices.DeleteFunc(standbys, func(f coverage.Follower) bool { return f.Follows != own.Backup.ID })
	m := uptime.Map
	switch {
	case len(standbys) == 0:
		return errors.New(`it follows another backup; see "velocity status"`)
	case m.Coverage.IsOvertakenBy(m.ID, own.Mark):
		return fmt.Errorf("cluster %s was", own.Mark.By)
	}
	for _, f := range standbys {
		if l.tellsOfPromotion(ctx, f.URL, m) {
			return fmt.Errorf(`the backup at %s says that it was; run "velocity restore" of that`, f.URL)
		}
	}
	return l.Cluster.NoteLook(ctx, uptime, own.Backup.ID)
}

// tellsOfPromotion finds one that couldn't leave its mark. A standby's store that is away says nothing, since its region may be too.
func (l Lookout) tellsOfPromotion(ctx context.Context, url string, m *cluster.Map) bool {
	store, err := l.Open(url)
	if err != nil {
		return false
	}
	theirs, err := readSource(ctx, store, markWithin)
	return err == nil && m.Coverage.Overtaker(m.ID, theirs) != nil
}

func readSource(ctx context.Context, store objects.Store, limit time.Duration) (*coverage.Source, error) {
	b, err := inTime(ctx, limit, func(ctx context.Context) (opened, error) { return openBackup(ctx, store) })
	return b.source(store), err
}

// unchecked returns the standbys for whose sake a cluster flags its values. One that is down, or runs release 0.4, has none.
func unchecked(ctx context.Context, c *transfer.Sender) (transfer.Uptime, []coverage.Follower) {
	uptime, err := c.Uptime(ctx)
	if err != nil {
		return uptime, nil
	}
	return uptime, uptime.Unchecked(&uptime.Map.Coverage)
}

// Vouch gives a cluster an operator's word that no standby was promoted while it was down, and reports whether it lacked that.
func Vouch(ctx context.Context, c *transfer.Sender) (bool, error) {
	uptime, standbys := unchecked(ctx, c)
	if len(standbys) == 0 || uptime.Map.Coverage.Standby != nil {
		return false, nil
	}
	return true, c.NoteLook(ctx, uptime, coverage.AnyBackup)
}
