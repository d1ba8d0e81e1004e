package journal

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/wal"
)

const (
	releaseEvery = 250 * time.Millisecond
	// releasePatience is how long a shard may hold up a release before its unlogged writes are appended again instead.
	releasePatience = 3 * time.Second
)

// A release waits for every replica to log the records before a position.
type release struct {
	position  uint64
	startedAt time.Duration
	waiting   []*replica.Replica
	rewritten uint64 // where the writes end that were appended again for it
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

func (j *Journal) releaseIfDue() {
	now := j.Host.Now()
	overdue := j.release.overdue(now)
	if len(overdue) == 0 && (j.release.holdsBack(now) || j.log.End() == j.released) || j.log.Err() != nil {
		return
	}
	next := &release{position: j.log.End(), startedAt: now, waiting: slices.Clone(j.Replicas())}
	if j.release != nil {
		next.rewritten = j.release.rewritten
	}
	j.release = next
	for _, r := range j.Replicas() {
		logged := func() {
			next.waiting = slices.DeleteFunc(next.waiting, func(other *replica.Replica) bool { return other == r })
			j.releaseIfDone()
		}
		if slices.Contains(overdue, r) && j.rewrite(r) {
			logged()
		} else {
			r.WhenLogged(releasePatience, logged)
		}
	}
	j.releaseIfDone()
}

// rewrite appends a stuck replica's unlogged writes again, so that it doesn't keep the other shards' records. It reports
// false if that would free little, or if some of its applied writes aren't yet safe from a restart.
func (j *Journal) rewrite(r *replica.Replica) bool {
	path := r.Path()
	kept := uint64(path.Orderer().Bytes())
	if j.release.position-j.released <= 2*(kept+uint64(cmp.Or(j.FileSize, wal.DefaultFileSize))) || !path.AppliedIsSaved() {
		return false
	}
	for w := range path.Orderer().Writes() {
		if !j.log.Room(len(w.Rows) + mostHead) {
			return false
		}
		j.release.rewritten = j.Append(r.Shard(), w)
	}
	return true
}

func (j *Journal) releaseIfDone() {
	r := j.release
	if r != nil && len(r.waiting) == 0 && r.rewritten <= j.synced && r.position > j.released && j.log.Err() == nil {
		j.released = r.position
		j.Witness.SetWALStart(r.position)
		j.log.Release(r.position)
	}
}
