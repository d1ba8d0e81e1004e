package replica

import (
	"errors"
	"time"

	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/vfs"
)

// A replica rebuilds a damaged log from its peers, and is out of service meanwhile. Answers come from the views, so one whose
// background work finds the damage goes on serving until the shard can spare it.

// damagedLeadFor is how long such a replica tries to pass the lead on. If nobody takes it, they need what it can't read.
const damagedLeadFor = 5 * time.Second

// logDamage is what a serving replica has found, and has yet to repair.
type logDamage struct {
	err     error // nil if there is none
	foundAt time.Duration
	applied uint64        // when it was found
	ledAt   time.Duration // since when it has led without a break
}

// failInBackground is fail for work that the shard can go on answering without.
func (l *lifecycle) failInBackground(kind files.Fault, err error) {
	if errors.As(err, new(entry.LogError)) {
		kind = files.LogFault
	}
	switch c := &l.r.core; {
	case kind != files.LogFault || !errors.Is(err, vfs.ErrDamaged) || !l.r.member.View().Serving():
		l.fail(kind, err)
	case l.damage.err == nil:
		c.Log.Error("a replica's log is damaged, and will be rebuilt once the others can serve without it", "error", err)
		now := c.Host.Now()
		l.damage = logDamage{err, now, c.Applied, now}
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
	if !member.Serving() || member.CanBeSpared(d.foundAt, d.applied) && !c.Group.Leading() || now-d.ledAt > damagedLeadFor {
		l.fail(files.LogFault, d.err)
	}
}
