package replica

import (
	"errors"
	"time"

	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/vfs"
)

// A replica rebuilds a damaged log from its peers, or damaged views from its log, and is out of service meanwhile. One that finds
// the damage while it serves goes on until the shard can spare it. Without its views it gives no values, but still stores
// events, and covers the values of a peer.

// damagedLeadFor is how long such a replica tries to pass the lead on. If nobody takes it, they need what it can't read.
const damagedLeadFor = 5 * time.Second

// damage is what a serving replica has found, and has yet to repair.
type damage struct {
	err     error // nil if there is none
	kind    files.Fault
	foundAt time.Duration
	applied uint64        // when it was found
	ledAt   time.Duration // since when it has led without a break
}

func (d *damage) what() string {
	if d.kind == files.ViewsFault {
		return "run"
	}
	return "log"
}

// failInBackground is fail for work that the shard can go on answering without.
func (l *lifecycle) failInBackground(kind files.Fault, err error) {
	if errors.As(err, new(entry.LogError)) {
		kind = files.LogFault
	}
	c, d := &l.r.core, &l.damage
	if kind == files.PassingFault || !errors.Is(err, vfs.ErrDamaged) || !l.r.member.View().Serving() {
		l.fail(kind, err)
		return
	}
	if kind == files.ViewsFault && !l.opener.Repair.DropViews {
		c.Counters.Retire()
		l.planRepair(kind, err)
		l.opener.NoteRepair()
	}
	if d.err == nil || kind == files.LogFault && d.kind != kind {
		now := c.Host.Now()
		*d = damage{err, kind, now, c.Applied, now}
		c.Log.Error("a replica's "+d.what()+" is damaged, and will be rebuilt once the others can serve without it", "error", err)
	}
}

// reviewDamage starts the repair once that costs no answer, or once waiting no longer saves any.
func (l *lifecycle) reviewDamage() {
	c, d := &l.r.core, &l.damage
	if d.err == nil || c.Group == nil {
		return
	}
	member, now := l.r.member.View(), c.Host.Now()
	if !l.r.member.YieldLead() {
		d.ledAt = now
	}
	inVain := !member.Serving() || now-d.ledAt > damagedLeadFor || d.kind == files.ViewsFault && !member.HasSoundPeer()
	if inVain || member.CanBeSpared(d.foundAt, d.applied) && !c.Group.Leading() {
		l.fail(d.kind, d.err)
	}
}
