package shard

import (
	"cmp"
	"slices"
	"time"
)

// crowdedFor is how long one replica may hold an import up, in case its disk hangs.
const crowdedFor = 30 * time.Second

// crowded reports that an import should wait for this replica. While the shard has no requests, it hurries its recomputes.
func (r *Replica) crowded() bool {
	now := r.Host.Now()
	importing := r.offers.importedAt != 0 && now-r.offers.importedAt < ImportRest.Timeout()
	if r.store == nil || !r.store.Crowded(importing && now-r.pending.appliedArrival > time.Second) {
		r.offers.crowdedSince = 0
		return false
	}
	r.offers.crowdedSince = cmp.Or(r.offers.crowdedSince, now)
	return now-r.offers.crowdedSince < crowdedFor
}

// anyCrowded reports that more of an import could fill a serving replica's memory, which would stop its log for live rows too.
func (r *Replica) anyCrowded() bool {
	now := r.Host.Now()
	return r.crowded() || slices.ContainsFunc(r.peers.list, func(p *peer) bool { return p.crowded && p.serving && p.alive(now) })
}
