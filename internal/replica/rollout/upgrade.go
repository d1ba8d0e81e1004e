package rollout

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

// dateUpgrade makes the control shard's leader note in the map that earlier releases have stopped taking events.
func (r *Rollout) dateUpgrade(m *cluster.Map) {
	if r.Shard != cluster.Control || !m.Features.Respelling() || !r.Raft.Leading() {
		return
	}
	if now, agreed := r.Host.Now(), r.member.AgreedTime(); agreed != 0 && now-r.proposedAt >= reportEvery {
		r.proposeFeatures(m, m.Features.EndRespelling(agreed))
	}
}

func (r *Rollout) proposeFeatures(m *cluster.Map, defs *feature.Set) {
	next := m.Next()
	next.Features, r.proposedAt = defs, r.Host.Now()
	r.Raft.Propose(r.MapEntry(next, next.Encode()))
}
