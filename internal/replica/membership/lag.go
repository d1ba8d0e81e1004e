package membership

import (
	"cmp"
	"slices"
	"time"
)

// A replica that is far behind its peers harms the requests that it answers, and offers the leader writes that the log has
// already. So while the others take writes without it, it declines requests and only follows the log.
// If they need it for a majority, it stores and lists frames, and still leaves the values to a peer. See journal/keeping-a-spare.md.

const (
	// Beats and ticks alone make a level replica look up to 250 ms behind.
	stepAsideAt = 500 * time.Millisecond
	stepBackAt  = 300 * time.Millisecond
)

// lag measures how far a replica is behind the peers that answer for it, as the time since they were where it is now.
type lag struct {
	*self
	peers *peers

	levelAt  time.Duration
	target   uint64        // what those peers had applied
	targetAt time.Duration // a time no later than when they had
	behindAt time.Duration // when it last was
	behind   bool
	aside    bool // it is behind, or its counters have yet to recover from that
	missed   bool // the others are too few to take writes
	needed   bool // the others are too few, if those that have stepped aside too are left out
}

func (l *lag) update() {
	now := l.Host.Now()
	l.missed = !l.peers.othersCan(now, takesWrites)
	l.needed = !l.peers.othersCan(now, func(p *peer) bool { return takesWrites(p) && !p.aside })
	others := l.reference(now)
	if others == nil {
		l.behind, l.aside = false, false
		return
	}
	if l.Applied >= l.target {
		l.levelAt, l.target, l.targetAt = l.targetAt, others.applied, others.echoedAt
	}
	if l.Applied >= others.applied {
		l.levelAt, l.target, l.targetAt = now, others.applied, now
	}
	if l.behind = now-l.levelAt > stepAsideAt || l.aside && now-l.levelAt > stepBackAt; l.behind {
		l.behindAt = now
	}
	l.aside = l.behind || l.aside && l.HasCounters() && (l.Counters.Skimming() || l.needed && l.holdsBacklog(now))
}

// holdsBacklog reports old unlogged writes. They gather while a replica is needed and behind, since nothing is committed without it.
// Later ones don't count: they may be old only because their callers wait for this replica's values, and so don't confirm them.
func (l *lag) holdsBacklog(now time.Duration) bool {
	arrived, exists := l.Unlogged.Oldest()
	return exists && arrived <= l.behindAt && now-arrived > stepAsideAt
}

// reference returns the peer to measure against, or nil if none can answer for this replica. Of those that take writes and have
// applied most, it is the last of a majority, or else the first that gives values.
//
// A peer gives none while it waits for this replica's notices. So that doesn't count against it once this replica is behind,
// and could get no cover itself.
func (l *lag) reference(now time.Duration) *peer {
	fit := slices.DeleteFunc(slices.Clone(l.peers.list), func(p *peer) bool { return !takesWrites(p) || !p.reliedOn(now) })
	slices.SortFunc(fit, func(a, b *peer) int { return cmp.Compare(b.applied, a.applied) })
	if !l.missed {
		return fit[l.Majority()-1]
	}
	first := slices.IndexFunc(fit, func(p *peer) bool { return l.behind || givesValues(p) && !p.damaged })
	if first < 0 {
		return nil
	}
	return fit[first]
}
