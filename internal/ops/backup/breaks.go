package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/inspect"
)

// longestRound is how long after its start a round may still take in new events.
const longestRound = feature.Minute

// lostRound returns the gap that the backup's last round leaves if its cluster no longer has what that read, or else nil.
// It goes by the breaks in the shards' own logs, which the map gets only later. With patience, it goes on without the shards
// that haven't answered by then. Without, it needs them all.
func (m *manifest) lostRound(ctx context.Context, c *transfer.Sender, view current.View, patience time.Duration) (*region.Gap, error) {
	table, lost, silent := view.Map.Coverage.Clone(), m.isAheadOf(view.Map), false
	for _, answer := range m.askShards(ctx, c, view.Map, patience) {
		if answer.err != nil && patience == 0 {
			return nil, answer.err
		}
		table.NoteBreaks(view.Map.ID, answer.breaks)
		lost, silent = lost || answer.lost, silent || answer.err != nil
	}
	if !lost {
		return nil, nil
	}
	end, err := c.View(ctx)
	if err != nil {
		return nil, err
	} else if end.Map.Risks() != view.Map.Risks() {
		return nil, errClusterChanged
	}
	var then region.Table
	if m.Whole != nil {
		then = m.Whole.Coverage
	}
	gap := table.LostRound(view.Map.ID, m.Round, &then, end.Clock.Millis())
	switch {
	case gap == nil:
	case end.Map.Coverage.GapOf(gap.Cluster).Until != 0: // so that all copies of the gap end together
		return new(end.Map.Coverage.GapOf(gap.Cluster)), nil
	case silent: // that shard may have gone back further, and until now
		gap.AsOf, gap.Until = region.Unproven, max(gap.Until, end.Clock.Millis()+region.ClocksAgree)
	}
	return gap, nil
}

// A shardAnswer says whether a shard's log lacks what the backup has read.
type shardAnswer struct {
	lost   bool
	breaks region.Breaks
	err    error
}

func (m *manifest) askShards(ctx context.Context, c *transfer.Sender, now *cluster.Map, patience time.Duration) []shardAnswer {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(patience, rpc.Forever))
	defer cancel()
	answers := make([]shardAnswer, len(now.Shards))
	var askers sync.WaitGroup
	for i, shard := range now.Shards {
		askers.Go(func() {
			same, read, err := m.hasReadLog(ctx, c, shard.ID)
			explained := now.Losses.After(m.MapVersion, shard.ID) // an accepted risk has left a gap of its own
			answers[i] = shardAnswer{err == nil && !same && !explained, read.Breaks, err}
		})
	}
	askers.Wait()
	return answers
}

// watchForLostRound is for a step that needs every shard. While that waits for one, the others answer callers, so this has
// the cluster flag its values if any of them has lost the backup's last round. The function that it returns ends that.
func (c *command) watchForLostRound(ctx context.Context, last manifest) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for tick := time.Tick(followEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			if view, err := c.Cluster.View(ctx); err == nil && view.Map.ID == last.ClusterID {
				if gap, _ := last.lostRound(ctx, c.Cluster, view, followEvery); gap != nil { // the step itself reports errors
					c.warn(lostRoundWarning)
					c.tell(ctx, view, "what it may have lost", &control.NoteLostRounds{Gaps: []region.Gap{*gap}})
				}
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

const lostRoundWarning = `the cluster may have lost events that no backup has, so its values are stale. Import those with --complete, or run "velocity accept-loss"`

// lostRounds returns the open gaps that the backup's lost rounds have left. The backup keeps them, since its cluster may be unable to.
func (m *manifest) lostRounds() []region.Gap {
	if m.Whole == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.Whole.Coverage.Gaps), func(g region.Gap) bool { return !g.Open() || !g.IsLostRoundOf(m.ClusterID) })
}

// noteLostRounds adds gaps to the table that a backup has of its cluster, and leaves the cluster's fence as it was.
func (w *whole) noteLostRounds(gaps ...region.Gap) {
	fence := w.Coverage.Fence
	w.Coverage.NoteLostRounds(gaps...)
	w.Coverage.Fence = fence
}

// flagLostRound has the cluster flag its values before the logs are read again, which can take long.
func (w *Writer) flagLostRound(ctx context.Context, r *round, view current.View) error {
	gap, err := w.last.lostRound(ctx, w.Cluster, view, 0)
	if gap == nil {
		return err
	}
	w.Log.Warn(lostRoundWarning)
	change := &control.NoteLostRounds{Gaps: []region.Gap{*gap}}
	if r.Whole == nil { // so the backup has no table that could keep the gap
		_, err = w.Cluster.Change(ctx, view.Map, change)
		return err
	}
	r.Whole = new(*r.Whole)
	r.Whole.noteLostRounds(*gap)
	w.tell(ctx, view, "what it may have lost", change)
	return nil
}

// ownLostRounds returns the gaps that a cluster's own backup shows it to have.
func (p *pass) ownLostRounds(ctx context.Context) ([]region.Gap, error) {
	if p.backup.ClusterID != p.view.Map.ID {
		return nil, nil
	}
	defer p.watchForLostRound(ctx, p.backup.manifest)()
	gap, err := p.backup.lostRound(ctx, p.Cluster, p.view, 0)
	if gap == nil {
		return p.backup.lostRounds(), err
	}
	return append(p.backup.lostRounds(), *gap), nil
}

// mayHaveLost reports whether the cluster may lack its own events from some time on, that some rounds of its own backup have read.
func (l *loader) mayHaveLost(firstRound, lastRound, from int64) bool {
	return slices.ContainsFunc(l.breaks, func(b region.Break) bool {
		return lastRound+longestRound > b.From && firstRound-region.ClocksAgree <= b.Until && from-region.DatedAhead <= b.Until
	})
}

var errNewBreak = errors.New("a shard has resumed from disks that may be older, so the cluster looks for its own events again")

// checkBreaks comes before the cluster records a pass that took it to have its own events. A shard serves before the map has its break.
func (l *loader) checkBreaks(ctx context.Context) error {
	isOwn := func(o event.Origin) bool { return o.Incarnation == l.life }
	hasOwn := func(f file) bool { return f.Round > l.recorded && slices.ContainsFunc(f.Origins, isOwn) }
	m := l.view.Map
	if !m.Coverage.ListsBreaks || l.backup.ClusterID == m.ID || !slices.ContainsFunc(l.backup.Parts, hasOwn) && l.source.Table.GapEndOf(m.ID) == 0 {
		return nil
	}
	for _, shard := range m.Shards {
		read, err := readLog(ctx, l.Cluster, shard.ID, inspect.TailQuery{After: math.MaxInt64}, func(*event.Event) {})
		if err != nil {
			return err
		} else if len(read.Breaks.Beyond(l.breaks)) == 0 {
			continue
		}
		hasThem := func(m *cluster.Map) bool { return len(m.Coverage.Breaks.Beyond(l.breaks)) > 0 }
		if _, err := l.await(ctx, "the cluster to note that a shard has resumed", hasThem); err != nil {
			return err
		}
		return errNewBreak
	}
	return nil
}
