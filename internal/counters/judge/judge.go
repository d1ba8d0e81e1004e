// Package judge keeps the request path's id index off the loop.
//
// A Judge is a task on the workers' threads. It takes the loop's orders in sequence, gives each command its verdicts, and
// then lets the workers have it. So the thread that has judged some rows usually goes on to count them.
package judge

import (
	"sync/atomic"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/platform/spin"
)

// Config is what a Judge needs.
type Config struct {
	Host       host.Loop
	WorkerPool *inline.WorkerPool
	Log        tiers.Log
	// Failed is called on the loop if an id's older copies can't be read. Its rows then wait until again is called, also on the loop.
	Failed func(err error, again func())
}

// A Judge is the task as the loop sees it. Only the loop may call it.
type Judge struct {
	Config
	task    host.Task
	orders  mailbox[order]
	notices mailbox[Notice]
	taken   []Notice

	_               [prefetch.LineSize]byte
	waiting         atomic.Int64 // the loop reads it for each frame, so it is written only when it changes
	_               [prefetch.LineSize]byte
	bytes, lookedUp atomic.Int64
	canDrop         atomic.Bool
	finishedThrough atomic.Uint64
}

// An order is a command with its batch, or else a function, which may work on a batch too.
type order struct {
	command *inline.Command
	batch   *ids.Batch
	do      func(*taskState)
}

// New starts a judge for a store whose runs reach as far as an entry. Follow must come first, and Stop last.
func New(cfg Config, position uint64) *Judge {
	j := &Judge{Config: cfg}
	t := newTaskState(j, position)
	j.task = cfg.Host.NewTask(host.BesideWorkers, t.work)
	t.lookups.checker = tiers.NewChecker(cfg.Host, j.task.Wake)
	return j
}

func (j *Judge) order(o order) {
	j.orders.put(o)
	j.task.Wake()
}

// Issue is WorkerPool.Issue for a command that needs verdicts. If it counts, the index takes in its batch.
func (j *Judge) Issue(cmd *inline.Command, b *ids.Batch) {
	j.WorkerPool.IssueHeld(cmd)
	j.order(order{command: cmd, batch: b})
}

// Follow takes the published tiers, and the entry that they reach.
func (j *Judge) Follow(set tiers.Set, through uint64) {
	set.Retain()
	j.order(order{do: func(t *taskState) { t.follow(set, through) }})
}

// Renew says that the published tiers were made again after an erasure.
func (j *Judge) Renew() { j.order(order{do: (*taskState).renew}) }

// Restart has the index forget all, and take in the batches that the published tiers lack. Their verdicts aren't wanted.
func (j *Judge) Restart(batches []*ids.Batch, rules *record.Rules) {
	j.order(order{do: func(t *taskState) { t.restart(rules) }})
	for _, b := range batches {
		j.order(order{batch: b, do: func(t *taskState) { t.index.Add(nil, b, rules, 0) }})
	}
}

// Trim has the index drop the rows that have been in RAM long enough, or for which it has no room.
func (j *Judge) Trim(room int64) {
	if j.canDrop.Load() {
		j.order(order{do: func(t *taskState) { t.room, t.trimming = room, true }})
	}
}

// Ask has the task call look, in its turn, and the loop then call done. older stands for the rows that have left the index.
func (j *Judge) Ask(look func(index *ids.Index, older tiers.Set), done func()) {
	j.order(order{do: func(t *taskState) {
		look(t.index, t.older)
		j.Host.After(0, done)
	}})
}

// Stop frees the index, and then calls done on the loop. The verdicts that wait are never given.
func (j *Judge) Stop(done func()) {
	j.order(order{do: func(t *taskState) {
		t.stop()
		j.Host.After(0, done)
	}})
}

// A Notice is something that the loop must know of a verdict. It comes before the verdict's command is complete.
type Notice struct {
	// Batch, unless it is nil, has some Extra.
	Batch *ids.Batch
	// Otherwise an extreme has lost a copy on this key.
	Displaced event.Hash
	Entry     uint64 // that has the row which displaced it, or zero if that is not logged yet
}

// Notices returns those that have come since it was last called. They are valid until the next call.
func (j *Judge) Notices() []Notice {
	j.taken = j.notices.take(j.taken)
	return j.taken
}

// FinishedThrough returns an entry up to which the published tiers have all rows, and the index reads none any more.
func (j *Judge) FinishedThrough() uint64 { return j.finishedThrough.Load() }

// Bytes returns about how much memory the index holds.
func (j *Judge) Bytes() int64 { return j.bytes.Load() }

// Waiting returns about how much more it holds for the rows whose verdicts are pending.
func (j *Judge) Waiting() int64 { return j.waiting.Load() }

// LookedUp counts the ids that have been sought on disk.
func (j *Judge) LookedUp() int64 { return j.lookedUp.Load() }

// A mailbox passes items to one thread, in order.
type mailbox[T any] struct {
	mu     spin.Mutex
	items  []T
	filled atomic.Bool
	_      [prefetch.LineSize]byte
}

func (m *mailbox[T]) put(item T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, item)
	m.filled.Store(true)
}

// take returns the items, in exchange for what it returned the last time.
func (m *mailbox[T]) take(spent []T) (items []T) {
	clear(spent)
	if !m.filled.Load() {
		return spent[:0]
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	items, m.items = m.items, spent[:0]
	m.filled.Store(false)
	return items
}
