package serve

import (
	"slices"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/transport/wire"
)

// With Config.LeavesKeys, a replica leaves its seat's part of the keys to its peers, for as long as those that give values make a majority with it.
// One of them then counts each key that it leaves. So the loss of any minority changes nothing here.
// A caller may reach fewer peers than the replica does. Its frames say so, and the replica then goes by the peers that it reaches.
// No value's correctness rests on this, since a replica never gives figures for a key that it doesn't count. See journal/two-of-three.md.

const (
	// takeOnAfter lets the peers' beats come first, if it was this replica that was paused.
	takeOnAfter = 3 * membership.BeatEvery
	// leaveAfter keeps a peer that comes and goes from having the keys taken on each time.
	leaveAfter = 10 * time.Second
	// rememberCallers is how long a caller that misses some seats is expected to ask again.
	rememberCallers = 5 * time.Second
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

// wantedAt returns when a caller last asked that doesn't get the left keys from any peer, or zero if none has lately.
// Counters that were started for another seat count all keys, since they would leave the same ones as a peer.
func (p *Path) wantedAt(now time.Duration) (latest time.Duration) {
	seat, _ := p.member.Seat()
	if seat != p.Counters.Seat().Number || !p.member.PeersCountLeftKeys(now, 0) {
		return now
	}
	for unreached, at := range p.askedAt {
		hearsThis := !wire.Seats(unreached).Has(uint8(seat)) // or else more keys wouldn't help it
		if at > max(latest, now-rememberCallers) && hearsThis && !p.member.PeersCountLeftKeys(now, wire.Seats(unreached)) {
			latest = at
		}
	}
	return latest
}

// reviewLeaving has the counters leave keys, or take them on.
func (p *Path) reviewLeaving() {
	now := p.Host.Now()
	if !p.answering() {
		p.need.since = now
		return
	}
	wantedAt, patience := p.wantedAt(now), takeOnAfter
	if needed := wantedAt != 0; needed != p.need.exists {
		p.need = need{needed, now}
	}
	if p.member.HearsPeerAside(now) {
		patience = core.TickEvery / 2
	}
	switch {
	case p.need.exists:
		// Every request would wait with a TakeOn for a disk that hangs.
		if wantedAt-p.need.since >= patience && p.config.Node.WALRefusal(0) != wire.DiskFailure {
			p.Counters.TakeOn()
		}
	case p.Counters.Leaving(), now-p.need.since >= leaveAfter:
		p.Counters.Leave() // in the first case, this calls off any TakeOn that is under way
	}
}
