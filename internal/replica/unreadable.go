package replica

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/message"
)

// A disk's read errors may pass, and may come to all replicas at once, as when shared storage fails. So a replica whose log
// is unreadable listens with its files closed, and gives that log up only if a majority of other seats still has theirs open.
// Otherwise it tries the same log again. Replicas that listen are silent, so they can't each rely on the other.
const (
	listenFor = 5 * membership.BeatEvery
	// heardLately leaves out the beats that were on their way when the files closed.
	heardLately = 3 * membership.BeatEvery
)

// An unreadableLog is what such a replica has heard.
type unreadableLog struct {
	closedAt time.Duration
	intactAt [cluster.MaxSeats]time.Duration
}

func (u *unreadableLog) hear(m message.Message, now time.Duration) {
	if seat, ok := membership.IntactSeat(m); ok {
		u.intactAt[seat] = now
	}
}

func (u *unreadableLog) intactSeats(now time.Duration) (count int) {
	for _, at := range u.intactAt {
		if now-at < heardLately {
			count++
		}
	}
	return count
}

// reviewUnreadable ends the listening, once that has gone on long enough.
func (l *lifecycle) reviewUnreadable() {
	c, u := &l.r.core, l.unreadable
	if now := c.Host.Now(); now-u.closedAt >= listenFor {
		if l.unreadable = nil; u.intactSeats(now) >= c.Majority() {
			l.giveUpLog()
			l.opener.NoteRepair()
		}
	}
}
