package serve

import (
	"slices"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/transport/wire"
)

// With Config.LeavesKeys, a replica leaves its seat's part of the keys to its peers, for as long as those that give values make a majority with it.
// One of them then counts each key that it leaves. So the loss of any minority changes nothing here.
// No value's correctness rests on this, since a replica never gives figures for a key that it doesn't count. See journal/two-of-three.md.

const (
	// takeOnAfter lets the peers' beats come first, if it was this replica that was paused.
	takeOnAfter = 3 * membership.BeatEvery
	// leaveAfter keeps a peer that comes and goes from having the keys taken on each time.
	leaveAfter = 10 * time.Second
	// stalledAfter is longer than a frame waits on a replica that is merely overloaded.
	stalledAfter = 750 * time.Millisecond
)

// need is whether the shard needs this replica to count all keys, and since when that has been so or not.
type need struct {
	exists bool
	since  time.Duration
}

// SeatInMap returns the seat that the map gives the replica, for counters that start before the log has given it one.
// Without Config.LeavesKeys it is the zero one, which leaves no keys.
func (p *Path) SeatInMap() inline.Seat {
	placement := p.Placement()
	number := slices.Index(placement.Seats, p.Self)
	if number < 0 {
		number = slices.Index(placement.WantedSeats(), p.Self)
	}
	if number < 0 || !p.config.LeavesKeys {
		return inline.Seat{}
	}
	return inline.Seat{Number: number, Of: len(placement.Seats)}
}

// GivesValues reports that peers can leave keys to this replica.
func (p *Path) GivesValues() bool {
	return p.answering() && !p.Counters.Stuck() && !p.answers.stalled(p.Host.Now()-stalledAfter)
}

// reviewLeaving has the counters leave keys, or take them on.
// Counters that were started for another seat count all keys, since they would leave the same ones as a peer.
func (p *Path) reviewLeaving() {
	now := p.Host.Now()
	if !p.answering() {
		p.need.since = now
		return
	}
	seat, _ := p.member.Seat()
	needed := seat != p.Counters.Seat().Number || !p.member.PeersCountLeftKeys(now)
	if needed != p.need.exists {
		p.need = need{needed, now}
	}
	switch lasted := now - p.need.since; {
	case needed:
		// Every request would wait with a TakeOn for a disk that hangs.
		if lasted >= takeOnAfter && p.config.Node.WALRefusal(0) != wire.DiskFailure {
			p.Counters.TakeOn()
		}
	case p.Counters.Leaving(), lasted >= leaveAfter:
		p.Counters.Leave() // in the first case, this calls off any TakeOn that is under way
	}
}
