package membership

import (
	"cmp"
	"slices"
	"time"
)

// A replica that is far behind its peers harms the requests that it answers, and offers the leader writes that the log has
// already. So while the others take writes without it, it declines requests and only follows the log.

const (
	// Beats and ticks alone make a level replica look up to 250 ms behind.
	stepAsideAt = 500 * time.Millisecond
	stepBackAt  = 300 * time.Millisecond
)

// lag measures how far a replica is behind a majority of the others, as the time since they were where it is now.
type lag struct {
	*self
	peers *peers

	levelAt  time.Duration
	target   uint64        // what they had applied
	targetAt time.Duration // no earlier than this
	behind   bool
	aside    bool // it is behind, or its counters have yet to recover from that
}

func (l *lag) update() {
	now := l.Host.Now()
	if !l.peers.othersCan(now, takesWrites) {
		l.behind, l.aside = false, false
		return
	}
	others := l.slowestOfMajority(now)
	if l.Applied >= l.target {
		l.levelAt, l.target, l.targetAt = l.targetAt, others.applied, others.echoedAt
	}
	if l.Applied >= others.applied {
		l.levelAt, l.target, l.targetAt = now, others.applied, now
	}
	l.behind = now-l.levelAt > stepAsideAt || l.aside && now-l.levelAt > stepBackAt
	l.aside = l.behind || l.aside && l.HasCounters() && l.Counters.Skimming()
}

// slowestOfMajority returns the last of the peers that take writes, make a majority, and have applied most.
func (l *lag) slowestOfMajority(now time.Duration) *peer {
	fit := slices.DeleteFunc(slices.Clone(l.peers.list), func(p *peer) bool { return !takesWrites(p) || !p.reliedOn(now) })
	slices.SortFunc(fit, func(a, b *peer) int { return cmp.Compare(b.applied, a.applied) })
	return fit[l.Majority()-1]
}
