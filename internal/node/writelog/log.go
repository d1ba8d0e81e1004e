// Package writelog is a node's write-ahead log as its replicas use it: what a record holds, when writes are refused,
// and letting go of what the shard logs hold. It belongs to the loop.
package writelog

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/replica/ordering"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/wal"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/transport/wire"
)

const (
	// Writes are refused while the log is this far behind.
	maxBacklogAge  = time.Second
	checkDiskEvery = time.Second
)

// ErrNearlyFull is why a node with too little free space takes no writes.
var ErrNearlyFull = errors.New("the disk is nearly full, so this node refuses writes")

// Config says whose log it is.
type Config struct {
	Self cluster.NodeID
	Host host.Loop
	FS   vfs.FS
	// Background is FS for the work that no request waits for.
	Background vfs.FS
	Dir        string
	Existed    bool // the node has had a write-ahead log before this start
	FileSize   int64
	Space      *space.Gauge // the log keeps it current
	Witness    *witness.Witness
	Folder     *trust.Folder
	Logger     *slog.Logger
	Map        func() *cluster.Map
	Replicas   func() []*replica.Replica
	// Leavers are the replicas that have yet to be deleted. Their writes stay until then, since they may go with a kept log.
	Leavers func() []*replica.Replica
	// Synced is told of each write that has reached the disk.
	Synced func()
}

// A Log is one node's.
type Log struct {
	Config
	log    *wal.Log
	synced uint64
	ending []byte // of a new record with short rows. Others have only its mark
	origin origin // of the records that were read

	head, short []byte // scratch

	restored  bool
	checking  bool
	checkedAt time.Duration
	closed    bool

	released uint64
	release  *release
	purge    purge
	// holeIsMarked says that the log has a hole which the folder's record knows of. It is released at once, or it would count
	// against the replicas again after a reboot.
	holeIsMarked bool
}

// holders returns the replicas that may have writes in the log.
func (j *Log) holders() []*replica.Replica {
	all := slices.Clone(j.Replicas())
	for _, r := range j.Leavers() {
		if !j.restored || len(r.Path().Orderer().Unsaved()) > 0 {
			all = append(all, r)
		}
	}
	return all
}

func (j *Log) noteSynced(end uint64) {
	j.synced = end
	j.Witness.SetWALEnd(end)
	for _, r := range j.Replicas() {
		r.Path().Synced(end)
	}
	j.releaseIfDone()
	j.Synced()
}

func (j *Log) noteFailure(err error) {
	j.Logger.Error("the write-ahead log failed, so this node refuses writes until it opens again", "error", err)
	for _, r := range j.Replicas() {
		r.Path().WALFailed()
	}
}

// Append adds a write, and returns the position that the log must be synced to.
func (j *Log) Append(shard cluster.ShardID, w *ordering.Write) (end uint64) {
	m := j.Map()
	if j.ending == nil && !m.Provisional() {
		j.ending = append(binary.LittleEndian.AppendUint32(nil, markOf(m)), hasShortRows)
	}
	stored, ending := w.Frame, j.ending[:min(len(j.ending), markSize)]
	if j.ending != nil && m.Active >= version.Fourth {
		var ok bool
		if j.short, ok = columns.Shorten(j.short[:0], w.Rows); ok && len(j.short) < len(w.Rows) {
			stored.Rows, ending = j.short, j.ending
		}
	}
	j.head = appendHead(j.head[:0], shard, w.After, &stored)
	return j.log.Append(j.head, stored.Rows, ending)
}

// Refusal says why a write of some size can't be appended now, if it can't.
func (j *Log) Refusal(size int) wire.Refusal {
	switch {
	case !j.Healthy() || j.NearlyFull():
		return wire.DiskFailure
	case !j.log.Room(size + mostHead):
		return wire.Overloaded
	}
	return wire.NotRefused
}

// Healthy reports that the log neither has failed nor hangs.
func (j *Log) Healthy() bool {
	_, age := j.log.Backlog()
	return j.log.Err() == nil && age < maxBacklogAge
}

// Err returns what has stopped the log, until it is open again.
func (j *Log) Err() error { return j.log.Err() }

// NearlyFull reports that the disk has too little room.
func (j *Log) NearlyFull() bool { return j.Space.NearlyFull() }

// Sizes returns the bytes of the log's files, of what waits to be synced, and that the disk has free.
func (j *Log) Sizes() (files int64, backlog int, free int64) {
	backlog, _ = j.log.Backlog()
	return j.log.Size(), backlog, j.Space.Free()
}

// Tick does whatever is due.
func (j *Log) Tick() {
	if now := j.Host.Now(); !j.checking && now-j.checkedAt >= checkDiskEvery {
		j.checking, j.checkedAt = true, now
		j.checkDisk()
	}
	if !j.Map().Provisional() { // until then the records may be another cluster's
		j.releaseIfDue()
		j.purgeIfDue()
	}
}

// checkDisk notes the free space, and opens the log afresh after an error: a failed sync is never tried again.
func (j *Log) checkDisk() {
	j.Host.Go(host.Urgent, func() {
		free, err := j.FS.Free(j.Dir)
		j.Host.After(0, func() {
			j.noteFree(free, err)
			if j.checking = j.log.Err() != nil && !j.closed; j.checking {
				j.log.Close(func(error) { j.reopen() })
			}
		})
	})
}

func (j *Log) noteFree(free int64, err error) {
	if err != nil {
		return
	}
	wasFull, wasWanted := j.NearlyFull(), j.Space.Wanted()
	j.Space.Measured(free)
	if j.NearlyFull() && !wasFull {
		j.Logger.Error(ErrNearlyFull.Error(), "free_bytes", free, "reserve_bytes", space.Reserve)
	}
	if j.Space.Wanted() && !wasWanted {
		j.Logger.Warn("a merge of runs or a sweep of erasures waits for room on the disk", "free_bytes", free)
	}
}

// Close syncs what has been appended, and calls done once the files are closed.
func (j *Log) Close(done func(error)) {
	j.closed = true
	j.log.Close(done)
}
