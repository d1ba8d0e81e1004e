package node

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// RequestChange tells any control seat, which passes it on.
func (n shardHost) RequestChange(request cluster.ChangeRequest) {
	a, seats := &n.controlAgent, n.Map().Control.Seats
	a.sendChangeRequest(seats[n.config.Host.Rand()%uint64(len(seats))], false, request)
}

func (a *controlAgent) sendChangeRequest(to cluster.NodeID, relayed bool, request cluster.ChangeRequest) {
	a.node.outbox.send(to, func(dst []byte) []byte {
		return request.Append(codec.AppendBool(append(dst, changeRequestItem), relayed))
	})
}

func (a *controlAgent) decodeChangeRequest(item codec.Reader) (take func(), _ error) {
	relayed := item.Bool()
	request, err := cluster.DecodeChangeRequest(item.Rest())
	return func() { a.receiveChangeRequest(relayed, request) }, err
}

func (a *controlAgent) receiveChangeRequest(relayed bool, request cluster.ChangeRequest) {
	switch n, leader := a.node, a.controlLeader(); {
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

// requestLossOfAll asks once for a loss of every key, and of any age.
func (n *Node) requestLossOfAll(request uint64) {
	account := &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}
	shardHost{n}.RequestChange(cluster.ChangeRequest{Version: n.Map().LatestFeatures().Version, ID: request, Account: account})
}
