package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
)

const watchEvery = 500 * time.Millisecond

// A Lookout tells a cluster that has been down when its backup shows that no standby was promoted meanwhile.
// It works beside a Writer, which needs every shard. If one was, it demotes the cluster.
type Lookout struct {
	Store   objects.Store
	Cluster *transfer.Sender
	// Open reaches a standby's own backup.
	Open func(url string) (objects.Store, error)
	Log  *slog.Logger

	found region.Mark // which a later reading may miss
}

// Watch looks again and again. The function that it returns ends that, after a last look unless ctx has ended.
func (l *Lookout) Watch(ctx context.Context) (stop func()) {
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

func (l *Lookout) look(ctx context.Context) error {
	uptime, standbys := unchecked(ctx, l.Cluster)
	m := uptime.Map
	if len(standbys) == 0 || m.Coverage.Standby != nil { // callers may have yet to hear of its demotion
		return nil
	} else if m.Coverage.IsOvertakenBy(m.ID, l.found) {
		return l.yield(ctx, m, l.found)
	}
	own, err := readSource(ctx, l.Store, finalWithin)
	if err != nil {
		return fmt.Errorf("the backup can't be read: %w", err)
	}
	followsNone := func(f region.Follower) bool { return f.Follows == "" } // so its promotion would show only in its own backup
	standbys = slices.DeleteFunc(standbys, func(f region.Follower) bool { return f.Follows != own.Backup.ID && !followsNone(f) })
	switch {
	case len(standbys) == 0:
		return errors.New(`it follows another backup; see "velocity status"`)
	case m.Coverage.IsOvertakenBy(m.ID, own.Mark):
		return l.yield(ctx, m, own.Mark)
	case own.Table.Lease.Replaces(m.Coverage.Lease): // only the lease may have the mark
		return errors.New("the backup names a lease that the cluster has yet to get back")
	}
	for _, f := range standbys {
		if mark := l.unmarkedPromotion(ctx, f.URL, m); mark != nil {
			return l.yield(ctx, m, *mark)
		}
	}
	if slices.ContainsFunc(standbys, followsNone) {
		err = l.Cluster.NoteLook(ctx, uptime, "")
	}
	return cmp.Or(err, l.Cluster.NoteLook(ctx, uptime, own.Backup.ID))
}

func (l *Lookout) yield(ctx context.Context, m *cluster.Map, to region.Mark) error {
	l.found = to
	_, unmarked := inTime(ctx, markWithin, func(ctx context.Context) (any, error) { return nil, l.leaveMark(ctx, m, to) })
	if _, err := l.Cluster.Change(ctx, m, &control.Yield{To: to}); err != nil {
		return fmt.Errorf("cluster %s was, and this one has yet to be demoted: %w", to.By, errors.Join(err, unmarked))
	}
	logYield(l.Log, to)
	return nil
}

// leaveMark tells later commands of a promotion, since the cluster may be unable to store that.
func (l *Lookout) leaveMark(ctx context.Context, m *cluster.Map, mark region.Mark) error {
	own, err := openBackup(ctx, l.Store)
	if err != nil || m.Coverage.IsOvertakenBy(m.ID, own.mark.Mark) {
		return err
	}
	return own.mark.replace(ctx, l.Store, mark)
}

// unmarkedPromotion returns nil unless a standby's backup tells of one. A store that is away says nothing, since its region may be too.
func (l *Lookout) unmarkedPromotion(ctx context.Context, url string, m *cluster.Map) *region.Mark {
	store, err := l.Open(url)
	if err != nil {
		return nil
	}
	theirs, err := readSource(ctx, store, markWithin)
	if err != nil {
		return nil
	}
	return m.Coverage.Overtaker(m.ID, theirs)
}

func readSource(ctx context.Context, store objects.Store, limit time.Duration) (*region.Source, error) {
	b, err := inTime(ctx, limit, func(ctx context.Context) (opened, error) { return openBackup(ctx, store) })
	return b.source(store), err
}

// unchecked returns the standbys for whose sake a cluster flags its values. One that is down has none.
func unchecked(ctx context.Context, c *transfer.Sender) (transfer.Uptime, []region.Follower) {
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
	return true, c.NoteLook(ctx, uptime, region.AnyBackup)
}
