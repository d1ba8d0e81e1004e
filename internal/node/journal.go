package node

import (
	"cmp"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/disk/owner"
	"example.com/velocity/internal/disk/wal"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/request/wire"
)

const (
	walFolder = "wal"
	// recordVersion is the format of what record.go writes.
	recordVersion = 1

	// Writes are refused while the log is this far behind, or the disk has less than diskReserve free.
	maxBacklogBytes = 16 << 20
	maxBacklogAge   = time.Second
	diskReserve     = 256 << 20
	checkDiskEvery  = time.Second
)

// A journal is the write-ahead log, and the work of letting go of what the shard logs hold.
type journal struct {
	current  atomic.Pointer[sharedLog]
	free     atomic.Int64
	checking atomic.Bool
	claimed  atomic.Bool // the folder has been checked against the cluster's id

	mu        sync.Mutex
	released  uint64
	release   *release
	pinned    []uint64 // positions after which some rows are logged but not yet pending
	checkedAt time.Duration
}

func (n *Node) openJournal() error {
	if err := n.claimJournal(); err != nil {
		return err
	}
	l := n.layout.Load()
	var malformed error
	log, found, err := n.openWAL(func(_ int, record []byte) {
		malformed = cmp.Or(malformed, eachRecorded(record, func(s recordedShare, e *event.Event) {
			if r := l.replica(s.shard); r != nil {
				r.Restore(s.flags, s.families, e, s.applied)
			}
		}))
	})
	if err = cmp.Or(err, malformed); err != nil {
		return err
	}
	n.journal.free.Store(diskReserve)
	n.useWAL(log, found)
	return nil
}

// claimJournal checks that the write-ahead log's folder is this node's.
func (n *Node) claimJournal() error {
	c, m := &n.config, n.Map()
	n.journal.claimed.Store(!m.Provisional())
	return owner.NewLabel(m, c.ID, "the write-ahead log").Claim(c.FS, filepath.Join(c.Dir, walFolder))
}

// reclaimJournalIfDue claims the folder again if it was opened before the node knew its cluster's id.
func (n *Node) reclaimJournalIfDue() {
	if n.Map().Provisional() || n.journal.claimed.Swap(true) {
		return
	}
	n.config.Host.Go(host.Urgent, func() {
		if err := n.claimJournal(); err != nil {
			n.config.Log.Error("can't label the write-ahead log with its cluster", "error", err)
		}
	})
}

func (n *Node) openWAL(replay func(version int, record []byte)) (*sharedLog, wal.Recovery, error) {
	c := &n.config
	return openSharedLog(wal.Config{
		FS: c.FS, Dir: filepath.Join(c.Dir, walFolder), Host: c.Host, Witness: c.Witness, Version: recordVersion, FileSize: c.WALFile,
		Background: n.disk.For(host.Stream),
		Synced: func(end uint64) {
			c.Witness.SetWALEnd(end)
			n.disk.NoteRequestWrite()
		},
		Failed: func(err error) {
			c.Log.Error("the write-ahead log failed, so this node refuses writes until it opens again", "error", err)
		},
	}, replay)
}

// useWAL takes away the replicas' proofs unless the log holds all that the witness saw appended.
func (n *Node) useWAL(log *sharedLog, found wal.Recovery) {
	c := &n.config
	start, end := c.Witness.WAL()
	// A hole is reported until it is released. One from before the witness's start has been recovered from already.
	lost := found.Start > start || found.End < end || found.Damaged && found.Start == start
	if lost || found.Damaged || found.Forgot {
		if lost && end != 0 {
			c.Log.Warn("the data folder is older than this node last left it, or damaged; catching up from the other replicas")
		}
		for _, r := range n.replicas() {
			r.Distrust(lost) // first, or a running one could write its proof again
		}
		c.Witness.Clear()
	}
	if found.Damaged {
		found.Start = found.End
	}
	c.Witness.SetWALStart(found.Start)
	c.Witness.SetWALEnd(found.End)

	n.journal.mu.Lock()
	defer n.journal.mu.Unlock()
	n.journal.released, n.journal.release = 0, nil
	n.journal.current.Store(log)
}

func (j *journal) nearlyFull() bool { return j.free.Load() < diskReserve }

// refusal says why the node can store nothing at the moment.
func (j *journal) refusal(log *sharedLog) wire.Refusal {
	switch bytes, age := log.Backlog(); {
	case log.Err() != nil || age > maxBacklogAge || j.nearlyFull():
		return wire.DiskFailure
	case bytes > maxBacklogBytes:
		return wire.Overloaded
	}
	return wire.NotRefused
}

func (n shardHost) DiskHealthy() bool {
	log := n.journal.current.Load()
	_, age := log.Backlog()
	return log.Err() == nil && age < maxBacklogAge
}

func (n *Node) checkDiskIfDue() {
	j, now := &n.journal, n.config.Host.Now()
	j.mu.Lock()
	defer j.mu.Unlock()
	if now-j.checkedAt >= checkDiskEvery && j.checking.CompareAndSwap(false, true) {
		j.checkedAt = now
		n.config.Host.Go(host.Urgent, n.checkDisk)
	}
}

// checkDisk notes the free space, and opens the write-ahead log afresh after an error: a failed sync is never tried again.
func (n *Node) checkDisk() {
	j, c := &n.journal, &n.config
	if free, err := c.FS.Free(c.Dir); err == nil && j.free.Swap(free) >= diskReserve && free < diskReserve {
		c.Log.Error(errNearlyFull.Error(), "free_bytes", free, "reserve_bytes", diskReserve)
	}
	c.Host.After(0, func() {
		if log := j.current.Load(); log.Err() != nil && !n.closed {
			log.Close(func(error) { c.Host.Go(host.Urgent, n.reopenWAL) })
		} else {
			j.checking.Store(false)
		}
	})
}

func (n *Node) reopenWAL() {
	log, found, err := n.openWAL(func(int, []byte) {})
	n.config.Host.After(0, func() {
		defer n.journal.checking.Store(false)
		switch {
		case err != nil:
			n.config.Log.Error("the write-ahead log can't be opened again", "error", err)
		case n.closed:
			log.Close(func(error) {})
		default:
			n.useWAL(log, found)
		}
	})
}
