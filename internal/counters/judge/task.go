package judge

import (
	"cmp"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// recentFor is how long rows stay in RAM if there is room, so that a retry seldom waits for the disk.
	recentFor = 15 * time.Second
	// Judging bytesPerTurn of rows takes about 50 µs, and so does dropping droppedPerTurn batches.
	bytesPerTurn, droppedPerTurn = 16 << 10, 256
)

// A taskState is what belongs to a Judge's task.
type taskState struct {
	*Judge
	index   *ids.Index
	rules   *record.Rules // of the latest command
	lookups lookups
	stopped bool
	lines   prefetch.Burst

	published      tiers.Set // retained once
	streamed       uint64    // the last entry that those have
	droppedThrough uint64    // no tier after this entry is needed for a row that has left the index
	older          tiers.Set // the tiers up to there
	prober         tiers.Prober
	room           int64
	trimming       bool

	inHand, left []order
	judged       []*inline.Command // in this turn
}

func newTaskState(j *Judge, position uint64) *taskState {
	t := &taskState{Judge: j, droppedThrough: position}
	t.index = ids.New(&t.prober, offheap.ForRequests)
	return t
}

func (t *taskState) work() {
	t.obey()
	if t.stopped {
		return
	}
	t.lookUp() // first, so that the workers needn't queue a row whose page was in the cache
	t.release()
	t.index.Join()
	t.trim()
	t.canDrop.Store(t.mayDrop())
	t.finishedThrough.Store(t.lastFinished())
	t.bytes.Store(t.index.Bytes())
	if waiting := t.index.Waiting(); t.waiting.Load() != waiting {
		t.waiting.Store(waiting)
	}
}

// obey takes a turn's worth of orders. On the loop that is all of them, as for the workers.
func (t *taskState) obey() {
	for turn := 0; turn < bytesPerTurn || t.Host.WorkersOnLoop(); {
		if len(t.left) == 0 {
			t.inHand = t.orders.take(t.inHand)
			t.left = t.inHand
		}
		if len(t.left) == 0 {
			return
		}
		next := t.left[0]
		t.left = t.left[1:]
		if next.do != nil {
			next.do(t)
		} else {
			t.judge(next.command, next.batch)
		}
		if next.batch != nil {
			turn += len(next.batch.Rows)
		}
	}
	t.task.Wake()
}

func (t *taskState) judge(cmd *inline.Command, b *ids.Batch) {
	t.lines.AddAll(b.Rows[:min(len(b.Rows), bytesPerTurn)]) // from the loop's cache
	t.lines.Issue()
	t.judged, t.rules = append(t.judged, cmd), cmd.Rules
	if t.index.Unamended = nil; cmd.Unamended != nil {
		t.index.Unamended = cmd.Unamended.Erasures
	}
	if !cmd.Counts {
		cmd.Verdicts = t.index.Check(cmd.Verdicts, b, cmd.Rules, cmd.AsOf)
		return
	}
	cmd.Verdicts = t.index.Add(cmd.Verdicts, b, cmd.Rules, cmd.AsOf)
	for i := range cmd.Verdicts {
		t.noteDisplaced(&cmd.Verdicts[i])
	}
	if b.Extra > 0 {
		t.notices.put(Notice{Batch: b})
	}
}

func (t *taskState) noteDisplaced(v *ids.Verdict) {
	var last event.Hash // a key's changes are together
	for i := range v.Changes {
		if change := &v.Changes[i]; change.Undo && change.Features&change.Shape.Shortlisted() != 0 && change.Key != last {
			last = change.Key
			t.notices.put(Notice{Displaced: last, Entry: v.Batch.Entry()})
		}
	}
}

func (t *taskState) release() {
	if len(t.judged) > 0 {
		t.WorkerPool.Release(t.judged)
		clear(t.judged)
		t.judged = t.judged[:0]
	}
}

func (t *taskState) follow(set tiers.Set, through uint64) {
	t.published.Release()
	t.published, t.streamed = set, through
	t.findOlder()
	t.index.Relist()
}

// renew has look-ups ask all the published tiers. An amendment lists old rows afresh in a tier that comes after
// those of their own entries, and may be the only one that has them.
func (t *taskState) renew() {
	t.droppedThrough = t.streamed
	t.findOlder()
	t.index.Renew()
}

func (t *taskState) restart(rules *record.Rules) {
	t.rules = rules
	t.index.Free()
	t.index, t.droppedThrough = ids.New(&t.prober, offheap.ForRequests), t.streamed
	t.findOlder()
}

func (t *taskState) findOlder() {
	t.older = t.published.Covering(t.droppedThrough)
	t.prober.Use(t.older)
}

// mayDrop reports that the tiers have the oldest batch or, if that is unlogged, an entry from after it came.
func (t *taskState) mayDrop() bool {
	b := t.index.Oldest()
	return b != nil && cmp.Or(b.Entry(), b.Follows+1) <= t.streamed
}

// lastFinished returns the last entry whose rows the index no longer needs, for FinishedThrough. The batches before the oldest
// have been dropped.
func (t *taskState) lastFinished() uint64 {
	if b := t.index.Oldest(); b != nil {
		return min(b.Follows, t.streamed)
	}
	return t.streamed
}

// droppable returns the oldest logged batch, if the tiers have it.
func (t *taskState) droppable() *ids.Batch {
	if b := t.index.OldestLogged(); b != nil && b.Entry() <= t.streamed {
		return b
	}
	return nil
}

// trim forgets some of the oldest batches.
func (t *taskState) trim() {
	if !t.trimming {
		return
	}
	defer t.findOlder()
	now := t.Host.Now()
	for range droppedPerTurn {
		b := t.droppable()
		if b == nil || now-b.HeldAt < recentFor && t.index.Bytes() < t.room {
			t.trimming = false
			return
		}
		t.trimming = t.bringToFront(b)
		if !t.trimming {
			break
		}
		t.index.Drop()
		t.droppedThrough = max(t.droppedThrough, b.Entry())
	}
	t.task.Wake()
}

// bringToFront requeues the unlogged batches before one. Otherwise a write that waits for the log would keep all the rows of a catch-up.
func (t *taskState) bringToFront(b *ids.Batch) (done bool) {
	for done = true; done && t.index.Oldest() != b; {
		t.findOlder()
		done = t.index.Requeue(t.rules)
	}
	return done
}

func (t *taskState) stop() {
	t.release()
	t.lookups.checker.Close()
	t.index.Free()
	t.follow(nil, 0)
	t.stopped = true
}
