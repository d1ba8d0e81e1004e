package node

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/disk/wal"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/replica"
)

const (
	releaseEvery = 250 * time.Millisecond
	// releasePatience is how long a shard may hold up a release before its pending rows are written again instead.
	releasePatience = 3 * time.Second
)

var errNearlyFull = errors.New("the disk is nearly full, so this node refuses writes")

// A release waits for every replica to log the records before a position.
type release struct {
	log       *sharedLog
	position  uint64
	startedAt time.Duration
	waiting   []*replica.Locked
}

// overdue returns the replicas that have held the release up for too long.
func (r *release) overdue(now time.Duration) []*replica.Locked {
	if r == nil || now-r.startedAt <= releasePatience {
		return nil
	}
	return slices.Clone(r.waiting)
}

// holdsBack reports that the next release should wait: this one is under way, or began only just now.
func (r *release) holdsBack(now time.Duration) bool {
	return r != nil && (len(r.waiting) > 0 || now-r.startedAt < releaseEvery)
}

// pin keeps what is appended from now on out of releases, since the replicas don't know of it yet.
func (j *journal) pin(log *sharedLog) (position uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	position = log.End()
	j.pinned = append(j.pinned, position)
	return position
}

func (j *journal) unpin(position uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	i := slices.Index(j.pinned, position)
	j.pinned = slices.Delete(j.pinned, i, i+1)
}

// servedThrough returns the position before which the replicas have been given every row.
func (j *journal) servedThrough(log *sharedLog) uint64 {
	if len(j.pinned) > 0 {
		return min(slices.Min(j.pinned), log.End())
	}
	return log.End()
}

// releaseJournal starts the next release, if one is due.
func (n *Node) releaseJournal() {
	j, now := &n.journal, n.config.Host.Now()
	j.mu.Lock()
	log, overdue := j.current.Load(), j.release.overdue(now)
	position := j.servedThrough(log)
	if len(overdue) == 0 && (j.release.holdsBack(now) || position == j.released) {
		j.mu.Unlock()
		return
	}
	next := &release{log: log, position: position, startedAt: now, waiting: slices.Clone(n.replicas())}
	j.release = next
	worthRewriting := next.position-j.released > uint64(2*cmp.Or(n.config.WALFile, wal.DefaultFileSize))
	j.mu.Unlock()

	if len(next.waiting) == 0 { // every seat has moved away
		n.logged(next, nil)
	}
	for _, r := range slices.Clone(next.waiting) {
		logged := func() { n.logged(next, r) }
		if worthRewriting && slices.Contains(overdue, r) && rewritePending(log, r, logged) {
			continue
		}
		r.WhenLogged(releasePatience, logged)
	}
}

// rewritePending appends a stuck replica's pending rows again, so that it doesn't pin the other shards' records.
func rewritePending(log *sharedLog, r *replica.Locked, done func()) bool {
	const recordBytes = 64 << 10
	var record []byte
	complete := r.EachPending(func(flags event.RowFlags, families event.FamilyMask, encoded []byte, applied uint64) {
		record = appendRecorded(record, []recordedShare{{r.Shard, flags, families, applied}}, encoded)
		if len(record) > recordBytes {
			log.Append(record, nil)
			record = record[:0]
		}
	})
	if complete {
		log.Append(record, done)
	}
	return complete
}

func (n *Node) logged(pending *release, r *replica.Locked) {
	j := &n.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	pending.waiting = without(pending.waiting, r)
	logInUse := pending.log == j.current.Load() && pending.log.Err() == nil
	if len(pending.waiting) == 0 && logInUse && pending.position > j.released {
		j.released = pending.position
		n.config.Witness.SetWALStart(pending.position)
		pending.log.Release(pending.position)
	}
}
