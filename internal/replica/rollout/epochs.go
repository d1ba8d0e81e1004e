package rollout

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/trust"
)

// Most maps are made from the logged one, by any control seat. The leader alone makes those that deal with a break in the log:
//
//	after a resume                        the same map in a new epoch, before any other change
//	after an accepted risk or a shortfall one whose numbers are past those of any lost map
//	if its node's map isn't the log's     the same, with a gap on all keys: the resume has lost maps, and perhaps events
//	after a node has met a fork           the same again, or one that extends the fork's gap
//
// Each goes on from the node's map, since that is what other nodes have compared with theirs.

// TakesMapAfter reports whether a map that is made from the node's may be proposed.
func (r *Rollout) TakesMapAfter(m *cluster.Map) bool {
	isLogged := m.Version == r.document.Version || r.document.Version == 0
	return r.member.Serving() && isLogged && !r.epochIsDue(m)
}

// RecordFork has the leader's next map say that a node has met a fork.
func (r *Rollout) RecordFork() { r.forkMet = true }

// latestResume returns the zero value if the shard has only been founded.
func (r *Rollout) latestResume() (latest trust.Resume) {
	if resumes := r.member.State().Resumes; len(resumes) > 0 {
		latest = resumes[len(resumes)-1]
	}
	if latest.Index <= 1 && !latest.Accepted {
		return trust.Resume{}
	}
	return latest
}

// lacksEpoch reports that a map could list the latest resume, and doesn't.
func (r *Rollout) lacksEpoch(m *cluster.Map) bool {
	name := r.latestResume().ID
	return !m.Active.Retired() && name != 0 && m.Epochs.Latest().Name != name
}

// epochIsDue passes over a resume that maps have followed already, as they do before cluster version 3.
func (r *Rollout) epochIsDue(m *cluster.Map) bool {
	return r.lacksEpoch(m) && r.latestResume().Document == r.document.Version
}

func isDocument(data []byte) bool { return len(data) > 0 && data[0] == entry.Document }

// publishMap has the control shard's leader propose the next of those maps, if one is due.
// Such a map may skip versions, and so would replace one that is still on its way into the log.
func (r *Rollout) publishMap(m *cluster.Map, risk uint64) {
	due := risk != 0 || r.epochIsDue(m) || m.Version > r.document.Version && r.document.Version != 0 || r.forkMet
	if !due || m.Provisional() || r.leader.Changing() || r.Raft.AnyUnapplied(isDocument) {
		return
	}
	now, forkMet := r.member.AgreedTime(), r.forkMet
	logged, err := cluster.DecodeMap(r.document.JSON)
	if now == 0 || err == nil && logged.Follows(m) && logged.Version > m.Version { // the node has yet to take it
		return
	}
	r.forkMet = false // nodes repeat their requests
	state, isLogged := r.member.State(), err == nil && logged.Edition() == m.Edition()
	accepted := risk != 0 && !state.Shortfall.Open
	var next *cluster.Map
	switch {
	case accepted, risk != 0 && isLogged:
		next = m.Resume(now)
	case !isLogged && !slices.Contains(m.Control.Nodes(), r.Self): // these are former seats, on older copies
		return
	case !isLogged && !r.hasLedSince(m.Version):
		return
	case !isLogged:
		r.Log.Warn("the control shard has resumed from older copies of its disks, so no value is ok until `velocity accept-loss`")
		next = m.ResumeWithGap(now)
	case r.epochIsDue(m):
		next = m.Next()
	case forkMet && m.ForkIsDue(now):
		next = m.WithFork(now)
	default:
		return
	}
	if r.lacksEpoch(m) && (r.epochIsDue(m) || !isLogged) {
		next.Epochs = m.Epochs.With(cluster.Epoch{Name: r.latestResume().ID, At: now, From: m.Version, Accepted: accepted})
	}
	r.publishAfter(m, next)
}

func (r *Rollout) publishAfter(m, next *cluster.Map) {
	kind, logged := entry.Document, r.Tombstones.Sequence()
	if next.Resumed != m.Resumed { // tombstones merge by union
		next.SetTombstones(logged.Union(m.Tombstones.List(0, m.Tombstones.Len()), mostRegained))
		kind = entry.Renewal
	}
	if kind == entry.Renewal || next.Epochs.Latest() != m.Epochs.Latest() { // extensions of a gap would push out the stamps that show its fork
		next = next.Stamped()
	}
	r.publish(kind, next.Version, mapDocument(next, next.Encode(), logged))
}
