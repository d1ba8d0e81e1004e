package node

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// Plead tells any control seat, which passes it on.
func (n shardHost) Plead(plea cluster.Plea) {
	seats := n.Map().Control.Seats
	n.steering.sendPlea(seats[n.config.Host.Rand()%uint64(len(seats))], false, plea)
}

func (s *steering) sendPlea(to cluster.NodeID, relayed bool, plea cluster.Plea) {
	s.node.outbox.send(to, func(dst []byte) []byte { return plea.Append(codec.AppendBool(append(dst, pleaItem), relayed)) })
}

func (s *steering) receivePlea(relayed bool, plea cluster.Plea) {
	switch n, leader := s.node, s.controlLeader(); {
	case leader == 0:
	case leader == n.config.ID:
		if len(s.pleas) < 4*len(n.Map().Shards) { // more means that planning is held up
			s.pleas = append(s.pleas, plea)
		}
	case !relayed:
		s.sendPlea(leader, true, plea)
	}
}
