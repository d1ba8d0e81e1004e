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

// intactSeats has when each seat was last heard to have its log open, by a replica whose own files are closed.
type intactSeats [cluster.MaxSeats]time.Duration

func (s *intactSeats) hear(m message.Message, now time.Duration) {
	if seat, ok := membership.IntactSeat(m); ok {
		s[seat] = now
	}
}

func (s *intactSeats) count(now time.Duration) (count int) {
	for _, at := range s {
		if at != 0 && now-at < heardLately {
			count++
		}
	}
	return count
}

// OthersAreIntact reports that a majority of the seats has its logs open without this replica.
func (r *Replica) OthersAreIntact() bool {
	if c := &r.core; c.Group == nil {
		return r.lifecycle.intact.count(c.Host.Now()) >= c.Majority()
	}
	return r.OthersStore()
}

// reviewUnreadable ends the listening, once that has gone on long enough.
func (l *lifecycle) reviewUnreadable() {
	if l.r.core.Host.Now() < l.listensUntil {
		return
	}
	if l.listensUntil = 0; l.r.OthersAreIntact() {
		l.giveUpLog()
		l.opener.NoteRepair()
	}
}
