package node

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/version"
)

// RequestChange tells any control seat, which passes it on.
func (n shardHost) RequestChange(request cluster.ChangeRequest) {
	m, parts := n.Map(), []cluster.ChangeRequest{request}
	if m.Active < version.Second {
		parts = request.AsInFirstVersion()
	}
	seat := m.Control.Seats[n.config.Host.Rand()%uint64(len(m.Control.Seats))]
	for _, part := range parts {
		n.controlAgent.sendChangeRequest(seat, false, part)
	}
}

func (a *controlAgent) sendChangeRequest(to cluster.NodeID, relayed bool, request cluster.ChangeRequest) {
	a.node.outbox.send(to, func(dst []byte) []byte {
		return request.Append(codec.AppendBool(append(dst, changeRequestItem), relayed))
	})
}

func (a *controlAgent) receiveChangeRequest(relayed bool, request cluster.ChangeRequest) {
	switch n, leader := a.node, a.controlLeader(); {
	case leader == 0:
	case leader == n.config.ID:
		if len(a.requests) < 8*len(n.Map().Shards) { // more means that planning is held up
			a.requests = append(a.requests, request)
		}
	case !relayed:
		a.sendChangeRequest(leader, true, request)
	}
}
