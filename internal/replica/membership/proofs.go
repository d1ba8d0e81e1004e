package membership

import (
	"cmp"
	"slices"
	"time"
)

// caughtUpWithin is how far behind a replica that has come back may still be when it first reports ready.
const caughtUpWithin = time.Second

// A proof answers a peer's beat, which it names by its stamp. It says that all the writes which its sender held when that beat
// came are in the log by an index.
type proof struct{ stamp, index uint64 }

// proofs tracks up to when this replica holds every acknowledged event.
type proofs struct {
	*self
	peers   *peers
	proving bool
	// completeAt is a time before which it holds them all. Zero is unknown.
	completeAt time.Duration
	caughtUp   bool // completeAt has been recent, or has passed backAt, since the replica was last paused or cut off
	// backAt is when it last came to serve in a majority, and zero while it doesn't. Under overload the whole shard's log may
	// stay seconds behind, so that completeAt is never recent.
	backAt time.Duration
}

// prove starts the next proof for each peer. Proofs date the peers' stale answers.
func (f *proofs) prove() {
	if !f.serving || f.proving {
		return
	}
	id, list := f.id, slices.Clone(f.peers.list)
	stamps := make([]uint64, len(list))
	for i, p := range list {
		stamps[i] = p.stamp
	}
	f.proving = true
	f.Unlogged.WhenApplied(false, 0, func() {
		f.proving = false
		if f.id != id {
			return
		}
		for i, p := range list {
			p.proof = proof{stamps[i], f.Applied}
		}
	})
}

// update uses the proofs that this replica has caught up with, from holders that nobody knows to be replaced.
func (f *proofs) update() {
	if !f.serving {
		return
	}
	known := f.state.Known()
	for _, p := range f.peers.list {
		for seat, incarnation := range p.known {
			known[seat] = max(known[seat], incarnation)
		}
	}
	if known[f.seat] > f.state.Seats[f.seat].Incarnation {
		return
	}
	now := f.Host.Now()
	complete := f.peers.majorityTime(now, func(p *peer) time.Duration {
		current := p.serving && p.known[p.seat] == known[p.seat]
		return onlyIf(current && p.proven.index <= f.Applied, f.peers.sentAt(p.proven.stamp))
	})
	f.completeAt = max(f.completeAt, complete)
	f.backAt = onlyIf(f.peers.inMajority(now), cmp.Or(f.backAt, now))
	f.caughtUp = f.backAt != 0 && (f.caughtUp || complete >= f.backAt) || complete != 0 && now-complete < caughtUpWithin
}

// forget drops the proofs to and from a replica that no longer serves.
func (f *proofs) forget() {
	f.completeAt, f.backAt, f.caughtUp = 0, 0, false
	for _, p := range f.peers.list {
		p.proof = proof{}
	}
}
