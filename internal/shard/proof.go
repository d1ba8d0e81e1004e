package shard

import (
	"slices"
	"time"
)

// caughtUpWithin is how far behind a replica that has come back may still be when it first reports ready.
const caughtUpWithin = time.Second

// A proof says that all its sender held when it heard a stamp is in the log by an index.
type proof struct{ stamp, index uint64 }

// prove starts the next proof for each peer. Proofs date the peers' stale answers.
func (r *Replica) prove() {
	if !r.serving || r.peers.proving {
		return
	}
	id, list := r.id, slices.Clone(r.peers.list)
	stamps := make([]uint64, len(list))
	for i, p := range list {
		stamps[i] = p.stamp
	}
	r.peers.proving = true
	r.whenApplied(barrier{then: func() {
		r.peers.proving = false
		if r.id != id {
			return
		}
		for i, p := range list {
			p.proof = proof{stamps[i], r.applied}
		}
	}})
}

// updateComplete uses the proofs that this replica has caught up with, from holders that nobody knows to be replaced.
func (r *Replica) updateComplete() {
	if !r.serving {
		return
	}
	known := r.state.known()
	for _, p := range r.peers.list {
		for seat, incarnation := range p.known {
			known[seat] = max(known[seat], incarnation)
		}
	}
	if known[r.seat] > r.state.Seats[r.seat].Incarnation {
		return
	}
	now := r.Host.Now()
	complete := r.majorityTime(now, func(p *peer) time.Duration {
		current := p.serving && p.known[p.seat] == known[p.seat]
		return onlyIf(current && p.proven.index <= r.applied, r.sentAt(p.proven.stamp))
	})
	r.peers.completeAt = max(r.peers.completeAt, complete)
	r.peers.caughtUp = r.peers.caughtUp || complete != 0 && now-complete < caughtUpWithin
}

// askForProofs saves waiting for the next two beats, which adds up for an export of many shards.
func (r *Replica) askForProofs() {
	own := r.describe()
	own.prompt = true
	for _, p := range r.peers.list {
		r.sendBeat(own, p)
	}
}
