// Package historytest serves the real transfer handlers over nodes that keep one shared log in memory.
package historytest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/inspect"
)

// ErrFault is an error for a Cluster's Fault to return.
var ErrFault = errors.New("injected fault")

// A Cluster is three nodes with the reference features. Set its fields only while no request runs.
type Cluster struct {
	Map     *cluster.Map
	Hasher  *event.Hasher
	Client  transfer.Client // reaches the first node
	Servers []*httptest.Server
	Buckets []audit.Bucket // what shard 0 exports
	// ManyHomes makes every shard the home of every event.
	ManyHomes bool
	// NoHomes leaves every event on every shard only as a row with the flags of a Guest.
	NoHomes bool
	Guest   event.RowFlags
	// Expired says whether the log has let events go.
	Expired func() bool
	// KeptFrom is what a backfill finds, once Expire has let events go.
	KeptFrom int64
	// CarriedUntil is as in a tail's end.
	CarriedUntil int64
	// Declared is too.
	Declared int
	// Ahead is how far the cluster's time is ahead of this machine's.
	Ahead time.Duration
	// Breaks are those that its shards have logged. With KeepsBreaks, the map gets a snapshot's only by ReportBreaks.
	Breaks      region.Breaks
	KeepsBreaks bool
	// BreaksRead is called after a tail has carried the Breaks, if it isn't nil.
	BreaksRead func()
	// IsDown says that a shard answers no tail, if it isn't nil.
	IsDown func(cluster.ShardID) bool
	// Fault is called before a node stores a chunk or emits a row, and its error becomes the node's.
	Fault func(node cluster.NodeID) error
	// AllShardsAsked is called before a view that every shard has to prove, if it isn't nil.
	AllShardsAsked func()

	mu     sync.Mutex
	uptime region.Uptime
	log    []Entry
	term   uint64 // of the next entry
	gone   int    // entries that have expired from its start
}

// Start runs a cluster until the test ends.
func Start(t testing.TB, secret string) *Cluster {
	c := &Cluster{Hasher: event.NewHasher([]byte(secret)), Fault: func(cluster.NodeID) error { return nil }}
	c.Expired = func() bool { return false }
	var nodes []cluster.Node
	for id := cluster.NodeID(1); id <= 3; id++ {
		server := httptest.NewServer(transfer.NewHandler(id, node{c, id}, node{c, id}, call, c.change))
		t.Cleanup(server.Close)
		c.Servers = append(c.Servers, server)
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Addr: server.Listener.Addr().String()})
	}
	c.Map = &cluster.Map{
		ID: rand.Text(), Fingerprint: c.Hasher.Fingerprint(), Nodes: nodes, Features: featurefile.Reference(), Coverage: region.NewActive(),
		Active:  version.Newest().Cluster,
		Control: cluster.Shard{Seats: []cluster.NodeID{3}},
		Shards:  []cluster.Shard{{Seats: []cluster.NodeID{2, 3, 1}}, {ID: 1, Seats: []cluster.NodeID{1, 2, 3}}}, FirstShards: 2,
	}
	c.Client = transfer.Client{Addr: nodes[0].Addr, Call: call}
	return c
}

func call(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, body)
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

// EditMap moves to the next map, also while requests run.
func (c *Cluster) EditMap(edit func(*cluster.Map)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Map = c.Map.Next()
	edit(c.Map)
}

// Log returns every event that was stored, repeats included.
func (c *Cluster) Log() (events [][]byte) {
	for _, e := range c.Entries() {
		events = append(events, e.Event)
	}
	return events
}

// Snapshot returns a function that puts the map and the log back as they are now. The cluster then has a break.
func (c *Cluster) Snapshot() (goBack func()) {
	m, log, from := c.Map, c.Entries(), c.Now()
	return func() {
		time.Sleep(time.Millisecond) // no cluster returns at the time at which it stopped
		c.mu.Lock()
		c.term++
		c.Map, c.log, c.Breaks, c.uptime = m, slices.Clone(log), nil, region.Uptime{}
		if m.Coverage.ListsBreaks {
			c.Map = m.Next()
			c.Map.Epochs = m.Epochs.With(cluster.Epoch{Name: uint64(time.Now().UnixNano()), At: c.Now(), From: m.Version})
			c.Breaks = region.Breaks{{From: from, Until: c.Now()}}
		}
		c.mu.Unlock()
		if !c.KeepsBreaks {
			c.ReportBreaks()
		}
	}
}

// SnapshotOfShards is Snapshot without the control shard, so the map stays as it is.
func (c *Cluster) SnapshotOfShards() (goBack func()) {
	log, from := c.Entries(), c.Now()
	return func() {
		c.mu.Lock()
		c.term++
		c.log, c.Breaks = slices.Clone(log), region.Breaks{{From: from, Until: c.Now()}}
		c.mu.Unlock()
		c.ReportBreaks()
	}
}

// ReportBreaks gives the map the shards' breaks.
func (c *Cluster) ReportBreaks() {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.Map
	next.Coverage = next.Coverage.Clone()
	next.Coverage.NoteBreaks(next.ID, c.Breaks.Beyond(next.Coverage.Breaks))
	next.Coverage.Fence = c.Map.Coverage.Fence // its shards take in a new one at once
	c.Map = &next
}

// LeaseEnd is that of the nodes' uptime.
func (c *Cluster) LeaseEnd() int64 { return c.uptime.LeaseEnd(&c.Map.Coverage) }

// Now returns the cluster's time.
func (c *Cluster) Now() int64 { return time.Now().Add(c.Ahead).UnixMilli() }

// Distinct returns the stored events, sorted and without repeats.
func (c *Cluster) Distinct() [][]byte {
	events := c.Log()
	slices.SortFunc(events, bytes.Compare)
	return slices.CompactFunc(events, bytes.Equal)
}

type node struct {
	shared *Cluster
	id     cluster.NodeID
}

func (n node) Map() *cluster.Map {
	n.shared.mu.Lock()
	defer n.shared.mu.Unlock()
	return n.shared.Map
}

// Uptime is that of a cluster that has never been down, and so needs no look.
func (n node) Uptime() region.Uptime {
	n.shared.mu.Lock()
	defer n.shared.mu.Unlock()
	return region.Uptime{From: 1, Until: n.shared.Now(), Looks: n.shared.uptime.Looks}
}

func (n node) NoteLook(backup string, at int64) {
	n.shared.mu.Lock()
	defer n.shared.mu.Unlock()
	n.shared.uptime.NoteLook(backup, at)
}

func (n node) Memory() int64 { return 1 << 30 }

func (n node) View(ctx context.Context, purpose current.Purpose) (current.View, error) {
	if purpose == current.ToConfirm && n.shared.AllShardsAsked != nil {
		n.shared.AllShardsAsked()
	}
	clock, err := n.Clock(ctx)
	return current.View{Map: n.Map(), Clock: clock}, err
}

func (n node) Clock(context.Context) (current.Clock, error) {
	return current.NewClock(n.shared.Now()), nil
}

// change stands for the control shard.
func (c *Cluster) change(_ *http.Request, change control.Change) (*cluster.Map, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var now int64
	if control.KindOf(change).Timed {
		now = c.Now()
	}
	next, err := change.Apply(c.Map, now)
	if next != nil {
		next.Coverage.Fence = region.Fence{}
	}
	if next != nil && next.Upcoming != nil { // its shards take in a change at once
		for next.Features, next.Upcoming = next.Upcoming, nil; next.Features.Backfilling; {
			next.Features = next.Features.Backfilled(c.KeptFrom, c.Now())
		}
	}
	c.Map = cmp.Or(next, c.Map)
	return c.Map, err
}

func (n node) Expired(cluster.ShardID) (bool, error) { return n.shared.Expired(), nil }

func (n node) Recompute(context.Context, cluster.ShardID) error { return n.shared.Fault(n.id) }

func (n node) Import(_ context.Context, events [][]byte) error {
	if err := n.shared.Fault(n.id); err != nil {
		return err
	}
	n.shared.mu.Lock()
	defer n.shared.mu.Unlock()
	now := n.shared.Now()
	for _, e := range events {
		n.shared.log = append(n.shared.log, Entry{Event: e, Logged: now, Groups: math.MaxUint64, term: n.shared.term})
	}
	return nil
}

func (n node) LogEnd(context.Context, cluster.ShardID) (uint64, error) { return 0, nil }

// Outranked finds none, as these nodes keep no counters.
func (n node) Outranked(context.Context, cluster.ShardID, uint64, []event.Event) ([]int, error) {
	return nil, nil
}

func (n node) Rows(_ context.Context, shard cluster.ShardID, visit func(*event.Row) error) error {
	return n.datedRows(shard, func(_ int64, row *event.Row) error { return visit(row) })
}

func (n node) datedRows(shard cluster.ShardID, visit func(logged int64, row *event.Row) error) error {
	for _, logged := range n.shared.Entries() {
		var row event.Row
		if err := errors.Join(row.Event.Decode(logged.Event), n.shared.Fault(n.id)); err != nil {
			return err
		}
		if !logged.Guest && (n.shared.ManyHomes || n.Map().Split(nil, &row.Event)[0].Shard == shard) {
			row.Flags = event.Home
		}
		if n.shared.NoHomes {
			row.Flags = n.shared.Guest
		}
		if err := visit(logged.Logged, &row); err != nil {
			return err
		}
	}
	return nil
}

func (n node) Buckets(_ context.Context, shard cluster.ShardID, _ int64, _ []event.Event, visit func(audit.Bucket) error) error {
	if shard != 0 {
		return nil
	}
	for _, bucket := range n.shared.Buckets {
		if err := errors.Join(n.shared.Fault(n.id), visit(bucket)); err != nil {
			return err
		}
	}
	return nil
}

// Tail takes each event of the whole cluster for one entry of every shard's log.
func (n node) Tail(ctx context.Context, shard cluster.ShardID, q inspect.TailQuery, emit func([]byte) error) (end inspect.TailEnd, err error) {
	if n.shared.IsDown != nil && n.shared.IsDown(shard) {
		<-ctx.Done()
		return end, ctx.Err()
	}
	size := 0
	end.Through = uint64(n.shared.gone)
	visit := func(logged int64, row *event.Row) error {
		end.More = size > q.Bytes || q.Entries != 0 && end.Through >= q.After+q.Entries
		if end.More {
			return nil
		}
		end.Through++
		if end.Through <= q.After || row.Flags&event.Home == 0 {
			return nil
		}
		size += len(row.Event.Bytes())
		return emit(row.Event.AppendArrived(nil, entry.Arrival(&row.Event, logged)))
	}
	if q.After != math.MaxInt64 { // which asks for no row, and so meets no Fault
		err = n.datedRows(shard, visit)
	}
	end.Through = max(end.Through, q.After)
	end.Expired, _ = n.Expired(shard)
	end.CarriedUntil, end.Declared, end.KeptFrom = n.shared.CarriedUntil, n.shared.Declared, n.shared.KeptFrom
	log, gone := n.shared.Entries(), uint64(n.shared.gone)
	sign := func(index uint64) entry.Signature {
		if index <= gone || index > gone+uint64(len(log)) {
			return entry.Signature{}
		}
		return entry.Signature{From: index, Sum: log[index-gone-1].term}
	}
	end.First, end.Last, end.Began, end.Ended = gone+1, gone+uint64(len(log)), sign(q.After), sign(end.Through)
	if end.Breaks = n.shared.Breaks; n.shared.BreaksRead != nil {
		n.shared.BreaksRead()
	}
	if end.Expired {
		end.First = max(end.First, 2)
	}
	return end, err
}
