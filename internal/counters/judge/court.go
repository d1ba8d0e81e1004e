package judge

import (
	"cmp"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/platform/x"
)

const (
	// recentFor is how long rows stay in RAM if there is room, so that a retry seldom waits for the disk.
	recentFor = 15 * time.Second
	// Judging bytesPerTurn of rows takes about 50 µs, and so does dropping droppedPerTurn batches.
	bytesPerTurn, droppedPerTurn = 16 << 10, 256
)

// A court is what belongs to a Judge's task.
type court struct {
	*Judge
	index   *ids.Index
	rules   *record.Rules // of the latest command
	lookups lookups
	stopped bool
	lines   prefetch.Burst

	published      tiers.Set // retained once
	streamed       uint64    // the last entry that those have
	droppedThrough uint64    // no row of a later entry has left the index
	older          tiers.Set // the tiers up to there
	prober         tiers.Prober
	room           int64
	trimming       bool

	inHand, left []order
	judged       []*inline.Command // in this turn
}

func newCourt(j *Judge, position uint64) *court {
	c := &court{Judge: j, droppedThrough: position}
	c.index = ids.New(&c.prober, offheap.ForRequests)
	return c
}

func (c *court) work() {
	c.obey()
	if c.stopped {
		return
	}
	c.lookUp() // first, so that the workers needn't queue a row whose page was in the cache
	c.release()
	c.trim()
	c.canDrop.Store(c.mayDrop())
	c.bytes.Store(c.index.Bytes())
	if waiting := c.index.Waiting(); c.waiting.Load() != waiting {
		c.waiting.Store(waiting)
	}
}

// obey takes a turn's worth of orders. On the loop that is all of them, as for the workers.
func (c *court) obey() {
	for turn := 0; turn < bytesPerTurn || c.Host.WorkersOnLoop(); {
		if len(c.left) == 0 {
			c.inHand = c.orders.take(c.inHand)
			c.left = c.inHand
		}
		if len(c.left) == 0 {
			return
		}
		next := c.left[0]
		c.left = c.left[1:]
		if next.do != nil {
			next.do(c)
		} else {
			c.judge(next.command, next.batch)
		}
		if next.batch != nil {
			turn += len(next.batch.Rows)
		}
	}
	c.task.Wake()
}

func (c *court) judge(cmd *inline.Command, b *ids.Batch) {
	if x.Variant.Load()&2 != 0 {
		c.lines.AddAll(b.Rows[:min(len(b.Rows), bytesPerTurn)]) // from the loop's cache
		c.lines.Issue()
	}
	c.judged, c.rules = append(c.judged, cmd), cmd.Rules
	if !cmd.Counts {
		cmd.Verdicts = c.index.Check(nil, b, cmd.Rules, cmd.AsOf)
		return
	}
	cmd.Verdicts = c.index.Add(nil, b, cmd.Rules, cmd.AsOf)
	for i := range cmd.Verdicts {
		c.noteDisplaced(&cmd.Verdicts[i])
	}
	if b.Extra > 0 {
		c.notices.put(Notice{Batch: b})
	}
}

func (c *court) noteDisplaced(v *ids.Verdict) {
	for i := range v.Changes {
		if change := &v.Changes[i]; change.Undo && change.Features&change.Shape.Extremes != 0 {
			c.notices.put(Notice{Displaced: change.Key})
		}
	}
}

func (c *court) release() {
	if len(c.judged) > 0 {
		c.Crew.Release(c.judged)
		clear(c.judged)
		c.judged = c.judged[:0]
	}
}

func (c *court) follow(set tiers.Set, through uint64) {
	c.published.Release()
	c.published, c.streamed = set, through
	c.findOlder()
	c.index.Relist()
}

func (c *court) restart(rules *record.Rules) {
	c.rules = rules
	c.index.Free()
	c.index, c.droppedThrough = ids.New(&c.prober, offheap.ForRequests), c.streamed
	c.findOlder()
}

func (c *court) findOlder() {
	c.older = c.published.Covering(c.droppedThrough)
	c.prober.Use(c.older)
}

// mayDrop reports that the tiers have the oldest batch or, if that is unlogged, an entry from after it came.
func (c *court) mayDrop() bool {
	b := c.index.Oldest()
	return b != nil && cmp.Or(b.Entry(), b.Follows+1) <= c.streamed
}

// droppable returns the oldest logged batch, if the tiers have it.
func (c *court) droppable() *ids.Batch {
	if b := c.index.OldestLogged(); b != nil && b.Entry() <= c.streamed {
		return b
	}
	return nil
}

// trim forgets some of the oldest batches.
func (c *court) trim() {
	if !c.trimming {
		return
	}
	defer c.findOlder()
	now := c.Host.Now()
	for range droppedPerTurn {
		b := c.droppable()
		if b == nil || now-b.HeldAt < recentFor && c.index.Bytes() < c.room {
			c.trimming = false
			return
		}
		c.trimming = c.bringToFront(b)
		if !c.trimming {
			break
		}
		c.index.Drop()
		c.droppedThrough = max(c.droppedThrough, b.Entry())
	}
	c.task.Wake()
}

// bringToFront requeues the unlogged batches before one. Otherwise a write that waits for the log would keep all the rows of a catch-up.
func (c *court) bringToFront(b *ids.Batch) (done bool) {
	for done = true; done && c.index.Oldest() != b; {
		c.findOlder()
		done = c.index.Requeue(c.rules)
	}
	return done
}

func (c *court) stop() {
	c.release()
	c.lookups.checker.Close()
	c.index.Free()
	c.follow(nil, 0)
	c.stopped = true
}
