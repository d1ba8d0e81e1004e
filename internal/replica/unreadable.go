package replica

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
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

// intactSeats has the latest word of each of the other seats that a replica has heard while its own files were closed.
// A former holder's folder says so too, so that word counts only from a node that the map names, and unless another outdates it.
type intactSeats [cluster.MaxSeats]struct {
	membership.IntactSeat
	at time.Duration
}

func (s *intactSeats) hear(c *core.Core, from cluster.NodeID, m message.Message) {
	said, ok := membership.IntactSeatIn(m)
	placed := c.Placement()
	if !ok || said.Seat >= len(placed.Seats) {
		return
	}
	nodes := []cluster.NodeID{placed.Seats[said.Seat], placed.Wanted(said.Seat)}
	if slices.Contains(nodes, from) && !slices.Contains(nodes, c.Self) {
		s[said.Seat].IntactSeat, s[said.Seat].at = said, c.Host.Now()
	}
}

func (s *intactSeats) count(now time.Duration) (count int) {
	for seat, heard := range s {
		current := heard.at != 0 && now-heard.at < heardLately
		for _, other := range s {
			current = current && other.Known[seat] <= heard.Known[seat]
		}
		if current {
			count++
		}
	}
	return count
}

// OthersAreIntact reports that a majority of the seats has its logs open without this replica.
func (r *Replica) OthersAreIntact() bool {
	if c := &r.core; !c.IsRunning() {
		return r.lifecycle.intact.count(c.Host.Now()) >= c.Majority()
	}
	return r.OthersTakeWrites()
}

// reviewUnreadable ends the listening, once that has gone on long enough.
func (l *lifecycle) reviewUnreadable() {
	if l.r.core.Host.Now() < l.listensUntil {
		return
	}
	l.r.core.Enter(core.Closed)
	if l.r.OthersAreIntact() {
		l.giveUpLog()
		l.opener.NoteRepair()
	}
}
