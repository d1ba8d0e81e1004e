package node

import (
	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
)

// Plead tells any control seat, which passes it on.
func (n shardHost) Plead(plea cluster.Plea) {
	seats := n.Map().Control.Seats
	n.sendPlea(seats[n.config.Host.Rand()%uint64(len(seats))], false, plea)
}

func (n *Node) sendPlea(to cluster.NodeID, relayed bool, plea cluster.Plea) {
	n.sendItem(to, func(dst []byte) []byte { return plea.Append(codec.AppendBool(append(dst, pleaItem), relayed)) })
}

func (n *Node) receivePlea(relayed bool, data []byte) error {
	plea, err := cluster.DecodePlea(data)
	switch s, leader := &n.steering, n.controlLeader(); {
	case err != nil || leader == 0:
	case leader == n.config.ID:
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.pleas) < 4*len(n.Map().Shards) { // more means that planning is held up
			s.pleas = append(s.pleas, plea)
		}
	case !relayed:
		n.sendPlea(leader, true, plea)
	}
	return err
}
