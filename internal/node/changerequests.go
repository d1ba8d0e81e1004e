package node

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/node/peer"
)

// RequestChange tells any control seat, which passes it on.
func (n shardHost) RequestChange(request cluster.ChangeRequest) {
	a, seats := &n.controlAgent, n.Map().Control.Seats
	a.sendChangeRequest(seats[n.config.Host.Rand()%uint64(len(seats))], false, request)
}

func (a *controlAgent) sendChangeRequest(to cluster.NodeID, relayed bool, request cluster.ChangeRequest) {
	a.node.mail.Send(to, func(dst []byte) []byte {
		return request.Append(codec.AppendBool(append(dst, peer.ChangeRequestItem), relayed))
	})
}

func (a *controlAgent) decodeChangeRequest(_ peer.Sender, item codec.Reader) (take func(), _ error) {
	relayed := item.Bool()
	request, err := cluster.DecodeChangeRequest(item.Rest())
	return func() { a.receiveChangeRequest(relayed, request) }, err
}

func (a *controlAgent) receiveChangeRequest(relayed bool, request cluster.ChangeRequest) {
	switch n, leader := a.node, a.node.leaderOf(cluster.Control); {
	case leader == 0:
	case leader == n.config.ID && request.Fork:
		n.Replica(cluster.Control).RecordFork()
	case leader == n.config.ID:
		if len(a.requests) < 12*len(n.Map().Shards) { // more means that planning is held up
			a.requests = append(a.requests, request)
		}
	case !relayed:
		a.sendChangeRequest(leader, true, request)
	}
}
