// Package upkeep saves a replica's applied index, and drops what is old or wasted in its log.
package upkeep

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
)

const (
	// saveIdleAfter is when an applied index that no other write has carried is saved by itself.
	saveIdleAfter = 250 * time.Millisecond
	trimEvery     = 10 * time.Second
	// stampEvery keeps the log's time moving, and with it expiry, on a shard without events.
	stampEvery = feature.Hour
	// keptMaps entries stay in the control shard's log, so that a replica which is a little behind needn't start from a peer's state.
	keptMaps = 16
)

// An Upkeep looks after one replica's log.
type Upkeep struct {
	*core.Core
	member  membership.View
	holders Holders
	// Hold is as of the last attempt to let the log expire.
	Hold Hold

	trimmedAt time.Duration
	trimming  bool
	awaited   uint64 // the last entry whose saving somebody waits for
	stalledAt uint64 // the applied index at which memory last ran out
}

// New returns an Upkeep, given all but the views that may still read the log.
func New(c *core.Core, member membership.View, holders Holders) *Upkeep {
	views := Holder{Owner: "recompute", Needs: func() uint64 { return c.Counters.Recomputed() + 1 }, LastError: func() error { return c.Counters.Stalled() }}
	return &Upkeep{Core: c, member: member, holders: append(slices.Clip(holders), views)}
}

// Tick does whatever is due.
func (u *Upkeep) Tick() {
	if u.Shard != cluster.Control { // whose documents would gain nothing from columns
		u.Files.Log.AllowVersion(u.Node.Map().Active.Formats().ShardLog)
	}
	now := u.Host.Now()
	streamWaits := u.Counters != nil && u.Counters.NearlyFull() // and no rows in bulk come until it has made room
	unsaved := u.Saved < u.Applied || u.member.HeardMore() && !u.Files.Space.NearlyFull()
	if unsaved && (now-u.SavedAt > saveIdleAfter || streamWaits || u.Saved < u.awaited && now-u.SavedAt >= core.TickEvery/2) && u.Raft.WriteAge() == 0 {
		u.Raft.Save()
	}
	if u.trimming || now-u.trimmedAt < trimEvery {
		return
	}
	u.trimmedAt = now
	if agreed := u.member.AgreedTime(); u.Raft.Leading() && u.Time != 0 && agreed-u.Time > stampEvery {
		u.Raft.Propose(entry.BeginRows(agreed))
	}
	if u.Defs != nil || u.Shard == cluster.Control {
		u.trimLog()
	}
}

// SaveSoon follows the applying of offered rows, whose origin sends no more until they are saved, or of a cut, which the stream waits for.
func (u *Upkeep) SaveSoon() { u.awaited = u.Applied }

// SaveForStream follows running out of memory. The stream, which frees it, goes on only once the applied index is saved.
func (u *Upkeep) SaveForStream() {
	if u.Saved < u.Applied && u.stalledAt != u.Applied {
		u.stalledAt = u.Applied
		u.Raft.Save()
	}
}

// expiry returns a job that drops what can no longer affect a figure or an audit. The control shard's state has all that its entries say.
func (u *Upkeep) expiry() func() error {
	if u.Shard == cluster.Control {
		log, keepFrom := u.Files.Log, u.Saved-min(u.Saved, keptMaps)
		return func() error { return log.Trim(keepFrom) }
	}
	before := entry.Horizon(u.Files.Audits.Earliest(u.Time)) - u.Defs.Retention()
	holder, keepFrom := u.holders.first()
	open, saved := u.Files, u.Saved
	return func() error {
		err := open.Log.Expire(before, keepFrom)
		var logged int64
		if first := max(keepFrom, open.Log.First()); first <= saved {
			logged = open.TimeAt(first, saved)
		}
		u.Host.After(0, u.WhileRunning(func() { u.Hold = holder.hold(logged, before) }))
		return err
	}
}

// trimLog lets the log expire, and seals a file that is due.
func (u *Upkeep) trimLog() {
	open, expire := u.Files, u.expiry()
	u.trimming = true
	seals := func() bool { return open.Log.Archive.Sealable() && !open.Space.NearlyFull() }
	open.Jobs.Run(host.Batch, func() error {
		if err := expire(); err != nil || !seals() {
			return err
		}
		return open.Log.Archive.Seal(func() { open.Host.Pace(host.Batch) })
	}, func(err error) {
		switch u.trimming = false; {
		case errors.Is(err, syscall.ENOSPC): // if that has stopped the log, its next append says so
		case err != nil:
			open.FailNow(files.LogFault, err)
		case seals():
			u.trimmedAt = 0
		}
	})
}
