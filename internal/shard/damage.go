package shard

import (
	"errors"
	"time"

	"example.com/velocity/internal/disk/vfs"
)

// A replica rebuilds a damaged log from its peers, and is out of service meanwhile. Answers come from the views, so one whose
// background work finds the damage goes on serving until the shard can spare it.

// damagedLeadFor is how long such a replica tries to pass the lead on. If nobody takes it, they need what it can't read.
const damagedLeadFor = 5 * time.Second

// A logError is a failure to read the log, wherever it has been passed since.
type logError struct{ error }

func (e logError) Unwrap() error { return e.error }

// logDamage is what a serving replica has found, and has yet to repair.
type logDamage struct {
	err     error // nil if there is none
	foundAt time.Duration
	ledAt   time.Duration // since when it has led without a break
}

// failInBackground is fail for work that no answer depends on.
func (r *Replica) failInBackground(kind fault, err error) {
	if errors.As(err, new(logError)) {
		kind = logFault
	}
	switch {
	case kind != logFault || !errors.Is(err, vfs.ErrDamaged) || !r.serving:
		r.fail(kind, err)
	case r.damage.err == nil:
		r.Log.Error("a replica's log is damaged, and will be rebuilt once the others can serve without it", "error", err)
		now := r.Host.Now()
		r.damage = logDamage{err, now, now}
	}
}

// reviewDamage starts the repair once that costs no answer, or once waiting no longer saves any.
func (r *Replica) reviewDamage() {
	d, now := &r.damage, r.Host.Now()
	if d.err == nil || r.group == nil {
		return
	}
	if r.group.Leading() && r.canCommit() {
		r.yieldLead()
	} else {
		d.ledAt = now
	}
	if !r.serving || r.canBeSpared() && !r.group.Leading() || now-d.ledAt > damagedLeadFor {
		r.fail(logFault, d.err)
	}
}

// canBeSpared reports whether a majority of the other seats has served and voted since the damage was found.
// Of several damaged replicas, the first seat goes first.
func (r *Replica) canBeSpared() bool {
	others := 0
	for seat, s := range r.state.Seats {
		p := r.livePeer(s.Holder)
		if p != nil && p.echoedAt >= r.damage.foundAt && p.serving && s.settled() && (!p.damaged || seat > r.seat) {
			others++
		}
	}
	return others >= r.majority()
}
