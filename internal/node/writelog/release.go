package writelog

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/ordering"
	"example.com/velocity/internal/storage/wal"
	"example.com/velocity/internal/storage/witness"
)

const (
	releaseEvery = 250 * time.Millisecond
	// releasePatience is how long a shard may hold up a release before its unlogged writes are appended again instead.
	releasePatience = 3 * time.Second
	// They are appended while the log's backlog has no more bytes than this.
	mostRewritten = witness.BufferSize / 4
)

// A release waits for every replica to log the records before a position.
type release struct {
	position  uint64
	startedAt time.Duration
	waiting   []*replica.Replica
	rewriting []stuckWrite // those that are still to be appended again for it
	rewritten uint64       // where the others end
}

type stuckWrite struct {
	shard cluster.ShardID
	*ordering.Write
}

// overdue returns the replicas that have held the release up for too long.
func (r *release) overdue(now time.Duration) []*replica.Replica {
	if r == nil || now-r.startedAt <= releasePatience {
		return nil
	}
	return slices.Clone(r.waiting)
}

// holdsBack reports that the next release should wait: this one is under way, or began only just now.
func (r *release) holdsBack(now time.Duration) bool {
	return r != nil && (len(r.waiting) > 0 || now-r.startedAt < releaseEvery)
}

func (j *Log) releaseIfDue() {
	if j.release != nil && len(j.release.rewriting) > 0 {
		j.continueRewriting()
		return
	}
	now := j.Host.Now()
	overdue := j.release.overdue(now)
	if len(overdue) == 0 && (j.release.holdsBack(now) || j.log.End() == j.released) || j.log.Err() != nil {
		return
	}
	next := &release{position: j.log.End(), startedAt: now, waiting: j.holders()}
	if j.release != nil {
		next.rewritten = j.release.rewritten
	}
	j.release = next
	for _, r := range j.holders() {
		logged := func() {
			next.waiting = slices.DeleteFunc(next.waiting, func(other *replica.Replica) bool { return other == r })
			j.releaseIfDone()
		}
		if (j.holeIsMarked || slices.Contains(overdue, r)) && j.rewrite(r) {
			logged()
		} else {
			r.WhenLogged(releasePatience, logged)
		}
	}
	j.holeIsMarked = false
	j.continueRewriting()
}

// rewrite has a stuck replica's writes appended again, so that it doesn't keep the other shards' records.
// It reports false if that would free little.
func (j *Log) rewrite(r *replica.Replica) bool {
	writes, kept := r.Path().Orderer().Unsaved(), cmp.Or(j.FileSize, wal.DefaultFileSize)
	for _, w := range writes {
		kept += int64(len(w.Rows))
	}
	if !j.holeIsMarked && j.release.position-j.released <= 2*uint64(kept) {
		return false
	}
	for _, w := range writes {
		j.release.rewriting = append(j.release.rewriting, stuckWrite{r.Shard(), w})
	}
	return true
}

// continueRewriting leaves room in the log's backlog for new writes.
func (j *Log) continueRewriting() {
	r := j.release
	for ; len(r.rewriting) > 0; r.rewriting = r.rewriting[1:] {
		if backlog, _ := j.log.Backlog(); backlog > mostRewritten || j.log.Err() != nil {
			return
		}
		if w := r.rewriting[0]; w.Rows != nil { // or else the saved log has it by now
			r.rewritten = j.Append(w.shard, w.Write)
		}
	}
	r.rewriting = nil
	j.releaseIfDone()
}

func (j *Log) releaseIfDone() {
	r := j.release
	if r != nil && len(r.waiting)+len(r.rewriting) == 0 && r.rewritten <= j.synced && r.position > j.released && j.log.Err() == nil {
		j.released = r.position
		j.Witness.SetWALStart(r.position)
		j.log.Release(r.position)
	}
}
