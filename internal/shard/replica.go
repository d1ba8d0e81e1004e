// Package shard is one replica of one shard: the request path's pending set, the shard log behind it, and the rules
// by which a replica proves that it may answer.
//
// A Replica starts no goroutine and reads no clock but its Host's, so a server and the simulator run the same code.
// All of it is behind one lock, which is never held over I/O.
//
//	serve.go, answer.go      admitting requests and answering them, with permit.go, touch.go and pending.go
//	order.go, push.go        from pending to the log, on a leader and on a follower, with waiters.go and patience.go
//	entry.go, message.go     what the log and the replicas can say
//	apply.go, state.go       from the log to the counts, with decoded.go, and to all else that it says
//	forward.go, round.go     delivering events to their other shards, with receipts.go and escort.go
//	offer.go, crowded.go     taking in rows that are delivered, backfilled or imported
//	rollout.go, fence.go     changing the feature definitions, with backfill.go
//	erase.go, sweep.go       erasing identifiers, with doubts.go
//	compare.go, explain.go   checking the views against the other replicas, and explaining a figure
//	status.go, inspect.go    what else operators can see, with hotkeys.go
//	beat.go, peers.go        who is alive, and whose clock is right, with lag.go
//	leader.go, proof.go      who leads, and how old a stale answer is
//	seats.go, markers.go     replacing a replica, with handover.go, diverged.go and role.go
//	resume.go, rollcall.go   restarting a shard that lost its majority, with raftid.go and risk.go
//	storage.go, replay.go    opening the files, and catching up with them
//	maintain.go, logtime.go  saving and trimming the log, and finding a time in it
//	repair.go, damage.go     recovering from the files' faults, and with rebase.go from a log that has expired
package shard

import (
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/disk/witness"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/shard/consensus"
	"example.com/velocity/internal/spin"
)

// How often a replica's Tick must be called. One that has had nothing to log for restAfter only beats.
const (
	TickEvery        = 50 * time.Millisecond
	RestingTickEvery = beatEvery
	restAfter        = time.Second
)

// A Node is what a replica needs of the node that hosts it. The replica's lock is held only during the first four.
type Node interface {
	Map() *cluster.Map
	DiskHealthy() bool
	// KnownNew reports that the cluster is still being founded, so that a shard may start from empty disks.
	KnownNew(cluster.ShardID) bool
	// Definitions decodes a data shard's document, or returns nil if there is none yet.
	Definitions(document []byte) (*feature.Set, error)
	// Send sends a message to another node's replica of the same shard. It may be lost.
	Send(to cluster.NodeID, shard cluster.ShardID, m Message)
	// Offer hands rows to another shard's log.
	Offer(to cluster.ShardID, offer Offer, done func(taken bool))
	// Taken tells the node that made an offer that the log has it.
	Taken(origin cluster.NodeID, token uint64)
	// MapCommitted passes on the newest document of the control shard.
	MapCommitted(encoded []byte)
}

// Sizes are the thresholds that shrink with a node's memory, or in tests.
type Sizes struct {
	LogFile     int64
	LogTail     int // bytes of applied entries kept in memory for slow followers
	PendingRows int // where the replica starts to refuse writes
	PassRows    int // rows that one pass of a backfill offers
	Counts      counts.Tuning
}

// Config says which replica this is and where it runs.
type Config struct {
	Shard          cluster.ShardID
	Self           cluster.NodeID
	Node           Node
	Host           host.Host
	FS             vfs.FS
	Dir            string
	Witness        *witness.Witness
	Budget         *counts.Budget
	LongJob        *atomic.Bool // set while one of the node's replicas sweeps or repairs
	Pacer          *consensus.Pacer
	Marker         event.Marker
	RecomputeEvery time.Duration
	Sizes          Sizes
	Log            *slog.Logger
}

// A Replica is one node's copy of a shard.
type Replica struct {
	prefetchable atomic.Pointer[counts.Store] // the store, for those without the lock; nil while closed
	permit       atomic.Pointer[permit]

	Config
	mu          spin.Mutex
	afterUnlock []func()

	lifecycle
	*storage                  // nil while closed
	group    *consensus.Group // nil until the log has been replayed

	state        state
	stateChanged bool
	defs         *feature.Set    // nil until the log has named them
	erasures     *event.Erasures // nil while it has no tombstones
	applied      uint64
	saved        uint64 // the applied index that a restart would return to
	savedAt      time.Duration
	savedID      uint64

	id        uint64 // in Raft; see raftid.go
	seat      int    // noSeat unless the log names this id as a seat's holder
	serving   bool
	witnessed bool
	knownOld  bool // the witness has shown that the disk lost acknowledged data, and the replica hasn't served since
	// acceptedWith are the nodes that the shard could have resumed from when an operator accepted the risk; see risk.go.
	acceptedWith []cluster.NodeID

	pending  pendingRows
	ordering ordering
	barriers []barrier
	awaited  []awaited
	parked   []parkedAsks
	decoded  decodedEntry // scratch

	news counts.News

	peers     peers
	lag       lag
	elections elections
	seating   seating
	ballots   ballots
	courier   courier
	upkeep    upkeep
	fencing   fencing
	replayer  *replayer
	rollout   rollout
	sweep     *sweeper // a new one for each opening of the files
	comparing comparing

	offers offers
}

const noSeat = -1

// New returns a closed replica. Restore what the write-ahead log holds, then call Start.
func New(cfg Config) *Replica {
	r := &Replica{Config: cfg, seat: noSeat, sweep: new(sweeper)}
	r.Log = cfg.Log.With("shard", cfg.Shard)
	r.peers.stampOrigin = cfg.Host.Rand() >> 2
	r.replayFrom = noIndex
	return r
}

// Lock takes the replica's lock, after the requests that wait for it.
func (r *Replica) Lock() { r.mu.LockBehind() }

// Unlock releases the lock, and then does what had to wait for that, such as sending.
func (r *Replica) Unlock() {
	due := r.afterUnlock
	r.afterUnlock = nil
	r.mu.Unlock()
	for _, f := range due {
		f()
	}
}

func (r *Replica) later(f func()) { r.afterUnlock = append(r.afterUnlock, f) }

func (r *Replica) send(to cluster.NodeID, m Message) {
	r.later(func() { r.Node.Send(to, r.Shard, m) })
}

// running wraps f so that it takes the lock, and does nothing unless the replica takes part in its group.
func (r *Replica) running(f func()) func() {
	return func() {
		r.Lock()
		defer r.Unlock()
		if r.group != nil {
			f()
		}
	}
}

// Tick does whatever is due, and returns how soon it must be called again.
func (r *Replica) Tick() time.Duration {
	r.Lock()
	defer r.Unlock()
	r.reviewDamage()
	r.reclaimIfDue()
	if r.group == nil {
		r.reopenIfDue()
		return TickEvery
	}
	r.beatIfDue()
	r.updateComplete()
	r.updateLag()
	r.reviewRetirement()
	r.checkLeader()
	r.act()
	r.movePending()
	r.deliver()
	r.changeDefinitions()
	r.publishTombstones()
	r.sweepIfDue()
	r.reviewOffers()
	r.expireWaiters()
	r.maintain()
	r.compareIfDue() // last, as it may close the files
	if r.resting() {
		return RestingTickEvery
	}
	return TickEvery
}

func (r *Replica) resting() bool {
	now := r.Host.Now()
	return r.serving && r.led(now) && r.pending.span() == 0 && now-r.savedAt > restAfter
}

// act takes the next step toward a full set of serving replicas.
func (r *Replica) act() {
	if r.group.Leading() {
		r.manageSeats()
		r.publishDefinitions()
	}
	r.writeMarkers()
	r.resumeIfStuck()
}

// Receive takes a message from a peer.
func (r *Replica) Receive(from cluster.NodeID, m Message) {
	r.Lock()
	defer r.Unlock()
	if r.group != nil {
		if p := r.peers.find(from); p != nil {
			p.heardAt = r.Host.Now()
		}
		m.receive(r, from)
	}
}

// placement returns where the newest map puts the shard.
func (r *Replica) placement() *cluster.Shard { return r.Node.Map().Shard(r.Shard) }

func (r *Replica) seats() int    { return len(r.placement().Seats) }
func (r *Replica) majority() int { return cluster.Majority(r.seats()) }

// jitter returns a random duration below limit.
func (r *Replica) jitter(limit time.Duration) time.Duration {
	return time.Duration(r.Host.Rand() % uint64(limit))
}

// witnessSlot numbers the control shard 0, and the others from 1.
func (r *Replica) witnessSlot() uint16 { return uint16(r.Shard) + 1 }
