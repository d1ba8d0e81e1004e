// Package node hosts one machine's shard replicas and the write-ahead log that they share.
//
// Like a replica, a Node has no goroutines, sockets or clocks of its own. The server package supplies real ones.
package node

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/scheduler"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/disk/witness"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/raft"
)

const (
	defaultMemory         = 1 << 30
	defaultRecomputeEvery = 30 * time.Second

	// Each replica's buffers are a share of the node's memory.
	memoryPerTailByte   = 1 << 10
	mostLogTail         = 4 << 20
	memoryPerPendingRow = 1 << 16
	leastPendingRows    = 3 << 10
	mostPendingRows     = 1 << 17
)

// Config says who a node is and what it runs on.
type Config struct {
	ID      cluster.NodeID
	Host    host.Loop
	FS      vfs.FS
	Dir     string
	Witness *witness.Witness
	// Map is the first map. A newer one on disk or from a peer replaces it.
	Map *cluster.Map
	// Send sends a frame to a peer. It must copy the frame, must not block, and may drop it.
	Send func(to cluster.NodeID, frame []byte)
	// SendPrompt is Send for a small frame that mustn't wait behind large ones. It is called on the loop.
	// Such frames arrive in order, except that a connection's last ones may be lost, or overtaken by the next one's.
	SendPrompt func(to cluster.NodeID, frame []byte)
	MapChanged func(*cluster.Map)
	// Marker is the cluster's, and recognises erased identifiers.
	Marker event.Marker

	Memory                     int64 // for the views and their cache
	CloseAfter, RecomputeEvery time.Duration
	ReplaceAfter               time.Duration // how long a node may be silent before its seats go to others
	Log                        *slog.Logger

	// WALFile and Sizes are for tests.
	WALFile int64
	Sizes   replica.Sizes
}

func (c *Config) fillDefaults() {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	c.RecomputeEvery = cmp.Or(c.RecomputeEvery, defaultRecomputeEvery)
	c.Memory = cmp.Or(c.Memory, defaultMemory)
	logTail := min(c.Memory/memoryPerTailByte, mostLogTail)
	pendingRows := min(max(c.Memory/memoryPerPendingRow, leastPendingRows), mostPendingRows)
	c.Sizes.LogTail = cmp.Or(c.Sizes.LogTail, int(logTail))
	c.Sizes.PendingRows = cmp.Or(c.Sizes.PendingRows, int(pendingRows))
}

// A Node is safe for concurrent use.
type Node struct {
	config Config
	disk   *scheduler.Scheduler
	budget *counts.Budget
	closed atomic.Bool
	busy   atomic.Bool // the host's verdict at the last tick

	layout      atomic.Pointer[layout]
	definitions atomic.Pointer[definitions]
	maps        maps
	founding    founding
	journal     journal
	outbox      outbox
	offers      offers
	importPace  importPace
	steering    steering
	meter       meter
	purge       purge
	prompts     uint64 // frames received
	longJob     atomic.Bool
	pacer       *raft.Pacer

	mu      sync.Mutex // serialises changes to layout, and guards leaving
	leaving []*replica.Locked
}

// Open replays the write-ahead log and starts the replicas, which catch up in the background.
func Open(config Config) (*Node, error) {
	config.fillDefaults()
	n := &Node{config: config, budget: counts.NewBudget(config.Memory), pacer: replica.NewLockedPacer(config.Host)}
	n.disk = scheduler.New(config.FS, config.Host)
	n.founding.since = config.Host.Now()
	n.offers.next = config.Host.Rand() >> 1
	first, err := n.loadMap()
	if err != nil {
		return nil, err
	}
	if err := n.createReplicas(first); err != nil {
		return nil, err
	}
	if err := n.openJournal(); err != nil {
		return nil, err
	}
	for _, r := range n.replicas() {
		r.Start()
	}
	config.Host.After(replica.TickEvery, n.tick)
	config.Host.After(replica.TickEvery, n.reportOnTheSecond)
	return n, nil
}

func (n *Node) tick() {
	if n.closed.Load() {
		return
	}
	next := replica.RestingTickEvery
	n.corked(func() {
		for _, r := range n.replicas() {
			next = min(next, r.Tick())
		}
		n.steer()
	})
	n.busy.Store(n.config.Host.Busy())
	n.checkDiskIfDue()
	n.reclaimJournalIfDue()
	n.releaseJournal()
	n.purgeJournal()
	n.expireOffers()
	n.reviewImportRate()
	n.retireReplicas()
	n.config.Host.After(next, n.tick)
}

// Map returns the newest cluster map that the node has seen.
func (n *Node) Map() *cluster.Map { return n.layout.Load().Map }

// Ready reports whether every replica that should serve here does.
func (n *Node) Ready() bool {
	for _, r := range n.replicas() {
		if !r.Ready() {
			return false
		}
	}
	return !n.Map().Provisional() && n.journal.current.Load().Err() == nil
}

// Close stops the node, and waits for its files to close. Everything that was acknowledged is on disk already.
func (n *Node) Close() error {
	const poll, patience = 5 * time.Millisecond, 5 * time.Second
	n.closed.Store(true)
	for waited := time.Duration(0); waited < patience && !n.stopReplicas(); waited += poll {
		time.Sleep(poll)
	}
	closed := make(chan error, 1)
	n.journal.current.Load().Close(func(err error) { closed <- err })
	return <-closed
}

func (n *Node) stopReplicas() (allClosed bool) {
	allClosed = true
	for _, r := range n.replicas() {
		allClosed = r.Stop() && allClosed
	}
	return allClosed
}
