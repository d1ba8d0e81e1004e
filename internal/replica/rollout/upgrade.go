package rollout

import "example.com/velocity/internal/model/cluster"

// dateUpgrade makes the control shard's leader note in the map that earlier releases have stopped taking events.
func (r *Rollout) dateUpgrade(m *cluster.Map) {
	if r.Shard != cluster.Control || !m.Features.Respelling() || !r.Group.Leading() {
		return
	}
	if now, agreed := r.Host.Now(), r.member.AgreedTime(); agreed != 0 && now-r.proposedAt >= reportEvery {
		next := m.Next()
		next.Features, r.proposedAt = m.Features.EndRespelling(agreed), now
		r.Group.Propose(r.document.Entry(next.Version, next.Encode()))
	}
}
