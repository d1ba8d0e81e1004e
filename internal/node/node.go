package node

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node/door"
	"example.com/velocity/internal/node/gossip"
	"example.com/velocity/internal/node/ingest"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/node/writelog"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/scheduler"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/transport/wire"
)

const (
	defaultMemory         = 1 << 30
	defaultRecomputeEvery = 30 * time.Second

	// Each replica's buffers are a share of the node's memory.
	memoryPerTailByte = 1 << 10
	mostLogTail       = 4 << 20

	walFolder = "wal"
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
	// Send has a parcel encoded and sent to a peer, off the loop. It must not block, and may drop frames.
	Send func(to cluster.NodeID, parcel Parcel)
	// SendPrompt sends a small frame that mustn't wait behind large ones. It must copy the frame, and not block.
	// Such frames arrive in order, except that a connection's last ones may be lost, or overtaken by the next one's.
	SendPrompt func(to cluster.NodeID, frame []byte)
	// MapChanged is called by a job, so maps may come out of order.
	MapChanged func(*cluster.Map)
	// Halt is called on the loop if the node can't go on with the cluster that it has found. It must then be closed.
	Halt func(error)
	// AddrOf says where a node is, if this one's settings have addresses. The cluster writes changes into the map.
	AddrOf func(*cluster.Node) string
	// Hasher is the cluster's. It recognises erased identifiers, and unpacks the logs' segments.
	Hasher *event.Hasher

	Memory                     int64 // for the counters
	SeatMemory                 int64 // that each seat takes of it, whatever its data
	CloseAfter, RecomputeEvery time.Duration
	ReplaceAfter               time.Duration // how long a node may be silent before its seats go to others
	FoldersNeverCopied         bool          // the operator's word that no node ever runs from a second folder; see trust.Folder
	LeavesKeys                 bool          // each replica may leave a third of the keys to its peers; see serve.Config
	Doors                      door.Mode
	Log                        *slog.Logger

	// The rest are for tests. LongJob lets one replica at a time read its whole log.
	WALFile int64
	DoorGap time.Duration
	LongJob *files.Lease
	Sizes   replica.Sizes
	// StaysRetired keeps a map at a retired version, so that the disks have no more record of their history than that release left.
	StaysRetired bool
}

func (c *Config) fillDefaults() {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	c.RecomputeEvery = cmp.Or(c.RecomputeEvery, defaultRecomputeEvery)
	c.LongJob = cmp.Or(c.LongJob, new(files.Lease))
	c.Memory = cmp.Or(c.Memory, defaultMemory)
	logTail := min(c.Memory/memoryPerTailByte, mostLogTail)
	c.Sizes.LogTail = cmp.Or(c.Sizes.LogTail, int(logTail))
}

// A Node belongs to its host's loop. Other threads may call only Map, Removed, ForksMet, Receive, ReceiveMaps, the Note methods and its Operator.
type Node struct {
	config Config
	disk   *scheduler.Scheduler
	space  space.Gauge
	folder *trust.Folder
	kept   *files.Kept
	closed bool

	layout       atomic.Pointer[layout]
	leaving      []*replica.Replica // being deleted
	undeleted    []*replica.Replica // waiting for another try
	definitions  atomic.Pointer[definitions]
	proposing    chan struct{} // holds a value while an operator's change of the map is proposed
	explaining   *inspect.Room
	wal          *writelog.Log
	handBacks    handBacks
	controlAgent controlAgent
	doors        doors
	traffic      traffic.Totals
	prompt       []byte // scratch
	pacer        *raft.Pacer
	neededUntil  atomic.Int64 // by the host's Now; see Operator.Turn

	// These parts are packages of their own, and know nothing of a Node.
	mail      peer.Mail
	maps      maps.Keeper
	importer  *ingest.Importer
	calls     *gossip.Calls
	uptime    *gossip.Uptime
	observers *gossip.Observers
}

// Open replays the write-ahead log and starts the replicas, which catch up in the background.
// It is the one call that blocks the loop, which serves nothing yet.
func Open(config Config) (*Node, error) {
	config.fillDefaults()
	n := &Node{config: config, pacer: &raft.Pacer{Host: config.Host}, proposing: make(chan struct{}, 1), explaining: inspect.NewRoom(config.Memory)}
	n.disk = scheduler.New(config.FS, config.Host)
	n.doors.open(n)
	n.openMail()
	n.importer = n.newImporter()
	n.controlAgent.open(n)
	n.uptime = gossip.NewUptime(n.gossipConfig())
	first, err := n.openMaps()
	if err != nil {
		return nil, err
	}
	n.kept = newKept(config.FS, config.Dir)
	if err := n.kept.Load(); err != nil {
		return nil, err
	}
	n.folder, err = trust.Open(config.Host, config.FS, config.Dir, config.Witness, config.Log)
	if err != nil {
		return nil, err
	}
	n.folder.NeverCopied = config.FoldersNeverCopied
	observer, err := observing.OpenObserver(config.Host, config.FS, config.Dir, config.Log)
	if err != nil {
		return nil, err
	}
	hadReplicas, err := n.createReplicas(first)
	if err != nil {
		return nil, err
	}
	n.wal, err = writelog.Open(writelog.Config{
		Self: config.ID, Host: config.Host, FS: config.FS, Background: n.disk.For(host.Stream),
		Dir: filepath.Join(config.Dir, walFolder), Existed: hadReplicas, FileSize: config.WALFile, Space: &n.space,
		Witness: config.Witness, Folder: n.folder, Logger: config.Log, Map: n.Map, Replicas: n.replicas, Leavers: n.leavers,
		Synced: n.disk.NoteRequestWrite,
	})
	if err != nil {
		return nil, err
	}
	n.startGossip(observer)
	for _, r := range n.startable() {
		r.Start()
	}
	for _, r := range n.leaving {
		n.remove(r)
	}
	config.Host.After(replica.TickEvery, n.tick)
	config.Host.After(replica.TickEvery, n.controlAgent.reportOnTheSecond)
	return n, nil
}

// startable returns the replicas, once they have their writes from the write-ahead log. Until then they only listen.
func (n *Node) startable() []*replica.Replica {
	if !n.wal.Restored() {
		return nil
	}
	return n.replicas()
}

func (n *Node) tick() {
	if n.closed {
		return
	}
	n.importer.BeginTick()
	next := replica.RestingTickEvery
	for _, r := range n.startable() {
		next = min(next, r.Tick())
		if r.Path().Strained() {
			n.traffic.Strained++
		}
	}
	n.extendUptime()
	n.noteNeed()
	if n.controlAgent.tick() {
		n.maps.Review()
		n.observers.Review()
	}
	n.calls.Tick()
	n.doors.tick()
	n.observers.Tick()
	n.mail.Tick()
	n.wal.Tick()
	n.importer.Tick(&n.traffic)
	n.retireReplicas()
	n.maps.Tick()
	n.handBackKeptLogs()
	n.importer.ExpectTick(next)
	n.config.Host.After(next, n.tick)
}

// Map returns the newest cluster map that the node has seen.
func (n *Node) Map() *cluster.Map { return n.layout.Load().Map }

// Ready reports whether every replica that should serve here does. A node that stores nothing is ready only if one of its shards
// has no majority that does, so that reads go on when all disks are nearly full.
func (n *Node) Ready() bool {
	useful := n.wal.Refusal(0) != wire.DiskFailure
	for _, r := range n.replicas() {
		if !r.Ready() {
			return false
		}
		useful = useful || !r.OthersTakeWrites()
	}
	return useful && n.problem() == "" && n.wal.Err() == nil
}

// stop is called until it reports that the replicas' files are closed.
func (n *Node) stop() (allClosed bool) {
	n.closed, allClosed = true, true
	for _, r := range n.replicas() {
		allClosed = r.Stop() && allClosed
	}
	return allClosed
}
