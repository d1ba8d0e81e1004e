package rollout

import (
	"cmp"
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/replica/entry"
)

// A leader copies the map's definitions to its log. They follow each other in steps that every shard has confirmed (report.go),
// but an accepted risk can lose such a step from the shard's log, or from the control shard's. The leader then takes only the
// groups that its own log shows to be filled. For any others it asks the control shard, which has them backfilled again.
// A shard that has resumed always asks, and serves only once that is granted, since the map on its own nodes may be old too.

// Publish makes a leader bring the log up to the map's definitions, or on the control shard go on after a resume (epochs.go).
func (r *Rollout) Publish() {
	if m, risk := r.Node.Map(), r.member.State().Risk; r.Shard == cluster.Control {
		r.publishMap(m, risk)
	} else {
		r.publishDefinitions(m, risk)
	}
}

func (r *Rollout) publishDefinitions(m *cluster.Map, risk uint64) {
	defs, kind, logged := m.LatestFeatures(), entry.Document, r.document.Version
	if risk == 0 && uint64(defs.Version) <= logged || r.leader.Changing() {
		return
	}
	own := cmp.Or(r.Defs, defs) // an empty log has lost all features alike
	if risk != 0 || !defs.DescendsFrom(uint32(logged)) || defs.MayLackKeys(own) {
		unproven, forks := defs.NotFilledIn(own), defs.ForksIn(own)
		id, lostAfter := cluster.RequestID(r.Shard, logged, risk), r.lostAfter(m, risk != 0)
		undone := undoesFeatures(defs, own)
		if undone {
			lostAfter = cluster.Unproven
		}
		if !slices.Contains(defs.RenewedFor, id) && (lostAfter != 0 || unproven != 0 || len(forks) > 0) {
			request := cluster.ChangeRequest{Version: defs.Version, Groups: unproven, ID: id, Forks: forks, LostShard: unproven != 0 && lostShard(m, own)}
			request.Account = &cluster.Account{Shard: r.Shard, AsOf: lostAfter, Until: r.member.AgreedTime()}
			// After a shortfall its keys may have moved, and other shards' groups been filled from its log.
			if undone || r.member.State().WentOnShort(logged) {
				request.Account.Shard = cluster.AnyShard
			}
			r.requestChangeIfDue(request)
			return
		}
		if r.logUndone(m) {
			return
		}
		kind = entry.Renewal
	}
	document, _ := json.Marshal(defs) // they were decoded from JSON, or built of the same types
	r.publish(kind, uint64(defs.Version), document)
}

// undoesFeatures reports that the map has lost a change of features that a log has. Every key's values are then by rules that the
// operator has replaced, and stored events hide the fields that the change declared.
func undoesFeatures(defs, logged *feature.Set) bool {
	return !defs.DescendsFrom(logged.Version) && !defs.Matches(logged)
}

// lostShard reports that abandoned definitions gave keys to a shard that the map lacks.
func lostShard(m *cluster.Map, logged *feature.Set) bool {
	missing := func(r routing.Range) bool { return m.Shard(r.Shard) == nil }
	return !m.LatestFeatures().DescendsFrom(logged.Version) && slices.ContainsFunc(logged.Routing.Reads(), missing)
}

func (r *Rollout) publish(kind byte, number uint64, document []byte) {
	r.leader.ProposeInTurn(append(entry.Encode(kind, number), document...))
}

// hasLedSince reports that the replica has committed an entry since it first saw a version of the document, and otherwise proposes one.
// A leader that has been replaced, and doesn't know it, would take its outdated log for one that has lost something.
// It must not be called while the leader is Changing.
func (r *Rollout) hasLedSince(version uint64) bool {
	if r.checkedFor == version {
		return true
	}
	if r.leader.ProposeInTurn(nil) {
		r.checkedFor = version
	}
	return false
}

func (r *Rollout) requestChangeIfDue(request cluster.ChangeRequest) {
	if now := r.Host.Now(); r.hasLedSince(uint64(request.Version)) && now-r.requestedAt >= reportEvery {
		r.requestedAt = now
		r.Node.RequestChange(request)
	}
}
