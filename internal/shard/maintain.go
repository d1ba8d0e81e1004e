package shard

import (
	"time"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

const (
	// saveIdleAfter is when an applied index that no other write has carried is saved by itself.
	saveIdleAfter = 250 * time.Millisecond
	trimEvery     = 10 * time.Second
	// stampEvery keeps the log's time moving, and with it expiry, on a shard without events.
	stampEvery = feature.Hour
	// expirySlack covers events stamped in the future, and reads whose as_of is in the past.
	expirySlack = 5 * feature.Minute
)

type upkeep struct {
	trimmedAt time.Duration
	trimming  bool
	stalledAt uint64 // the applied index at which memory last ran out
	evicted   uint64 // the batch view's position when the log's pages were last dropped
}

func (r *Replica) maintain() {
	now := r.Host.Now()
	if r.saved < r.applied && now-r.savedAt > saveIdleAfter && r.group.WriteAge() == 0 {
		r.group.Save()
	}
	r.evictRecomputed()
	if r.upkeep.trimming || now-r.upkeep.trimmedAt < trimEvery {
		return
	}
	r.upkeep.trimmedAt = now
	r.pending.shrink()
	if agreed := r.agreedTime(); r.group.Leading() && r.state.Time != 0 && agreed-r.state.Time > stampEvery {
		r.group.Propose(beginRowsEntry(agreed))
	}
	if r.defs != nil {
		r.trimLog()
	}
}

// saveForRecompute follows running out of memory. The recompute that frees it starts only once the applied index is saved.
// That takes a job, since the group counts the entry in hand as applied.
func (r *Replica) saveForRecompute() {
	if r.saved < r.applied && r.upkeep.stalledAt != r.applied {
		r.upkeep.stalledAt = r.applied
		r.Host.Go(host.Urgent, r.running(func() { r.group.Save() }))
	}
}

// evictRecomputed frees the memory that holds log files which routine work has finished with. New files then reuse
// those pages, in place of fresh ones or the views'.
func (r *Replica) evictRecomputed() {
	if r.store == nil || r.store.Recomputed() == r.upkeep.evicted {
		return
	}
	log, from, to := r.log, r.upkeep.evicted, r.store.Recomputed()
	r.upkeep.evicted = to
	r.jobs.Go(host.Stream, func() { log.Evict(from, to) })
}

// Horizon returns a moment before the as_of of any read that is still served at an agreed time.
func Horizon(agreed int64) int64 { return agreed - expirySlack }

// trimLog drops what can no longer affect a figure, and compresses what is old.
func (r *Replica) trimLog() {
	files := r.storage
	before := Horizon(r.state.Time) - r.defs.Retention()
	keepFrom := min(r.store.Recomputed()+1, r.state.Delivery.oldest(), r.backfillNeeds())
	r.upkeep.trimming = true
	files.jobs.Go(host.Batch, func() {
		err := files.log.Expire(before, keepFrom)
		if err == nil && files.log.Sealable() {
			err = files.log.Seal(func() { r.Host.Pace(host.Batch) })
		}
		if err != nil {
			r.failFiles(files, logFault, err)
		}
		r.Lock()
		defer r.Unlock()
		r.upkeep.trimming = false
		if err == nil && files.log.Sealable() {
			r.upkeep.trimmedAt = 0
		}
	})
}

// WhenLogged calls done once the shard log durably holds all that is pending now. It gives up silently after patience.
func (r *Replica) WhenLogged(patience time.Duration, done func()) {
	r.running(func() { r.whenDrained(false, r.Host.Now()+patience, func() { r.later(done) }) })()
}

// EachPending visits the rows that the write-ahead log must keep, with the applied index that precedes them.
// It reports false, and visits none, while some applied rows aren't yet safe from a restart.
func (r *Replica) EachPending(visit func(_ event.RowFlags, _ event.FamilyMask, encoded []byte, applied uint64)) bool {
	r.Lock()
	defer r.Unlock()
	if r.saved < r.pending.lastApplied {
		return false
	}
	r.pending.each(func(row *pendingRow) { visit(row.flags(), row.families, row.encoded, r.saved) })
	return true
}
