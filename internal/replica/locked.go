package replica

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/legacy"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/replica/views"
	"example.com/velocity/internal/spin"
)

// This file lets any thread use a replica, as the legacy request path and its views do. A mutex stands in for the loop.

// A Locked is a Replica that is safe for concurrent use. Its methods are those of the Replica, its Path and its Inspector.
// It calls its node, and the functions that it is given, only after it has released the lock.
type Locked struct {
	Config
	lock lock
	r    *Replica
}

// NewLocked is New for any host.
func NewLocked(h host.Host, cfg Config) *Locked {
	l := &Locked{Config: cfg}
	cfg.Node = lockedNode{cfg.Node, h, &l.lock}
	l.r = New(lockedHost{h, &l.lock}, cfg, legacy.Config{
		Lock: &l.lock, Unlocked: h, Budget: cfg.Budget, Tuning: cfg.Sizes.Counts, Marker: cfg.Marker,
		RecomputeEvery: cfg.RecomputeEvery, PendingRows: cfg.Sizes.PendingRows,
	})
	return l
}

// NewLockedPacer returns a pacer for a node's Locked replicas.
func NewLockedPacer(h host.Host) *raft.Pacer { return &raft.Pacer{Host: lockedHost{h, new(lock)}} }

type lock struct {
	mu    spin.Mutex
	after []func()
}

// Lock lets the requests that wait go first.
func (l *lock) Lock() { l.mu.LockBehind() }

func (l *lock) Later(f func()) { l.after = append(l.after, f) }

func (l *lock) Unlock() {
	due := l.after
	l.after = nil
	l.mu.Unlock()
	for _, f := range due {
		f()
	}
}

func (l *lock) do(f func()) {
	l.Lock()
	defer l.Unlock()
	f()
}

func get[T any](l *Locked, f func() T) T {
	l.lock.Lock()
	defer l.lock.Unlock()
	return f()
}

// lockedHost is a loop whose timers and tasks take the lock.
type lockedHost struct {
	host.Host
	lock *lock
}

func (h lockedHost) After(d time.Duration, f func()) { h.Host.After(d, func() { h.lock.do(f) }) }
func (h lockedHost) Workers() int                    { return 1 }

func (h lockedHost) NewTask(_ int, run func()) host.Task {
	t := &lockedTask{host: h.Host}
	t.job = func() {
		h.lock.do(func() {
			t.woken.Store(false)
			run()
		})
	}
	return t
}

type lockedTask struct {
	host  host.Host
	job   func()
	woken atomic.Bool
}

func (t *lockedTask) Wake() {
	if !t.woken.Swap(true) {
		t.host.Go(host.Urgent, t.job)
	}
}

// lockedNode makes the calls that change the node on its loop.
type lockedNode struct {
	Node
	loop host.Host
	lock *lock
}

func (n lockedNode) Send(to cluster.NodeID, shard cluster.ShardID, m message.Message) {
	n.loop.After(0, func() { n.Node.Send(to, shard, m) })
}

func (n lockedNode) Offer(to cluster.ShardID, offer delivery.Offer, done func(taken bool)) {
	n.loop.After(0, func() { n.Node.Offer(to, offer, func(taken bool) { n.lock.do(func() { done(taken) }) }) })
}

func (n lockedNode) Taken(origin cluster.NodeID, token uint64) {
	n.loop.After(0, func() { n.Node.Taken(origin, token) })
}

func (n lockedNode) Plead(plea cluster.Plea) { n.loop.After(0, func() { n.Node.Plead(plea) }) }

func (n lockedNode) MapCommitted(encoded []byte) {
	n.loop.After(0, func() { n.Node.MapCommitted(encoded) })
}

// Serve takes the lock ahead of background work.
func (l *Locked) Serve(dst []byte, b *legacy.Batch) []byte {
	l.lock.mu.Lock()
	defer l.lock.Unlock()
	return l.r.path.Serve(dst, b)
}

// TryServe is Serve, unless the replica is busy.
func (l *Locked) TryServe(dst []byte, b *legacy.Batch) (_ []byte, served bool) {
	if !l.lock.mu.TryLock() {
		return dst, false
	}
	defer l.lock.Unlock()
	return l.r.path.Serve(dst, b), true
}

// Inspect calls read without the lock, and keeps the files open until it returns.
func (l *Locked) Inspect(read func(inspect.View) error) error {
	view, err := l.OpenView(false)
	if err != nil {
		return err
	}
	return l.CloseView(view, read(view))
}

// OpenView is the Inspector's Open.
func (l *Locked) OpenView(swept bool) (view inspect.View, err error) {
	l.lock.do(func() { view, err = l.r.inspector.Open(swept) })
	return view, err
}

// CloseView is the Inspector's Close.
func (l *Locked) CloseView(view inspect.View, err error) error {
	return get(l, func() error { return l.r.inspector.Close(view, err) })
}

//revive:disable:exported The rest only pass their calls on.

func (l *Locked) Permits(b *legacy.Batch) bool                 { return l.r.path.Permits(b) }
func (l *Locked) Locate(lines *prefetch.List, b *legacy.Batch) { l.r.path.Locate(lines, b) }
func (l *Locked) Delete() error                                { return l.r.Delete() }
func (l *Locked) Start()                                       { l.lock.do(l.r.Start) }
func (l *Locked) Stop() (closed bool)                          { return get(l, l.r.Stop) }
func (l *Locked) Tick() time.Duration                          { return get(l, l.r.Tick) }
func (l *Locked) Status() Status                               { return get(l, l.r.Status) }
func (l *Locked) Ready() bool                                  { return get(l, l.r.Ready) }
func (l *Locked) Released() bool                               { return get(l, l.r.Released) }
func (l *Locked) Leader() cluster.NodeID                       { return get(l, l.r.Leader) }
func (l *Locked) AgreedTime() int64                            { return get(l, l.r.AgreedTime) }
func (l *Locked) Erasures() erasure.Status                     { return get(l, l.r.Erasures) }
func (l *Locked) AcceptRisk() error                            { return get(l, l.r.AcceptRisk) }
func (l *Locked) Distrust(lost bool)                           { l.lock.do(func() { l.r.Distrust(lost) }) }

func (l *Locked) Receive(from cluster.NodeID, m message.Message) {
	l.lock.do(func() { l.r.Receive(from, m) })
}

func (l *Locked) HotKeys(n int) []views.HotKey {
	return get(l, func() []views.HotKey { return l.r.HotKeys(n) })
}

func (l *Locked) ProposeDocument(version uint64, document []byte) {
	l.lock.do(func() { l.r.ProposeDocument(version, document) })
}

func (l *Locked) Restore(flags event.RowFlags, families event.FamilyMask, e *event.Event, applied uint64) {
	l.r.path.Restore(flags, families, e, applied)
}

func (l *Locked) EachPending(visit func(_ event.RowFlags, _ event.FamilyMask, encoded []byte, applied uint64)) bool {
	return get(l, func() bool { return l.r.path.EachPending(visit) })
}

func (l *Locked) WhenLogged(patience time.Duration, done func()) {
	l.lock.do(func() { l.r.WhenLogged(patience, func() { l.lock.Later(done) }) })
}

func (l *Locked) WhenComplete(patience time.Duration, done func()) error {
	return get(l, func() error { return l.r.WhenComplete(patience, func() { l.lock.Later(done) }) })
}

func (l *Locked) Recompute(done func(error)) {
	l.lock.do(func() { l.r.Recompute(func(err error) { l.lock.Later(func() { done(err) }) }) })
}

func (l *Locked) ReadFigure(name string, query event.Event, patience time.Duration, done func(*inspect.Figure, error)) {
	l.lock.do(func() {
		l.r.inspector.ReadFigure(name, query, patience, func(f *inspect.Figure, err error) { l.lock.Later(func() { done(f, err) }) })
	})
}
