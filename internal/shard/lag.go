package shard

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
)

// A replica that is far behind its peers harms the requests that it answers: its lists are long and fit nobody's, so
// coordinators settle, and it pushes rows that the log has already. So while the others make a majority without it, it
// declines requests and only follows the log.

const (
	// Beats and ticks alone make a level replica look up to 250 ms behind.
	stepAsideAt = 500 * time.Millisecond
	stepBackAt  = 300 * time.Millisecond
	// A peer that has missed two beats isn't relied on.
	reliedOnFor = 2*beatEvery + TickEvery
)

// lag measures how far a replica is behind a majority of the others, as the time since they were where it is now.
type lag struct {
	levelAt  time.Duration
	target   uint64        // what they had applied
	targetAt time.Duration // no earlier than this
	aside    bool
}

// answering reports whether the replica takes requests.
func (r *Replica) answering() bool { return r.serving && !r.lag.aside && !r.comparing.suspect }

func (r *Replica) updateLag() {
	l, now := &r.lag, r.Host.Now()
	others := r.slowestOfMajority(now)
	if others == nil {
		l.aside = false
		return
	}
	if r.applied >= l.target {
		l.levelAt, l.target, l.targetAt = l.targetAt, others.applied, others.echoedAt
	}
	if r.applied >= others.applied {
		l.levelAt, l.target, l.targetAt = now, others.applied, now
	}
	l.aside = now-l.levelAt > stepAsideAt || l.aside && now-l.levelAt > stepBackAt
}

// slowestOfMajority returns the last of the peers that make a majority and have applied most, or nil if too few serve.
func (r *Replica) slowestOfMajority(now time.Duration) *peer {
	serving := make([]*peer, 0, cluster.MaxSeats)
	for _, p := range r.peers.list {
		if p.serving && p.alive(now) && now-p.heardAt < reliedOnFor {
			serving = append(serving, p)
		}
	}
	if len(serving) < r.majority() {
		return nil
	}
	slices.SortFunc(serving, func(a, b *peer) int { return cmp.Compare(b.applied, a.applied) })
	return serving[r.majority()-1]
}
