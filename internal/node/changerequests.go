package node

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/version"
)

// Release 0.4 can't read a request's account. While it may run, the request therefore goes twice: whole at the end of a call,
// where that release passes over it, and then without the account.

// RequestChange tells any control seat, which passes it on.
func (n shardHost) RequestChange(request cluster.ChangeRequest) {
	a, seats := &n.controlAgent, n.Map().Control.Seats
	if a.goesTwice(request) { // the leader must have it, whichever release passes it on
		for _, seat := range seats {
			a.sendRequestIn(callItem, seat, true, request)
		}
	}
	a.sendChangeRequest(seats[n.config.Host.Rand()%uint64(len(seats))], false, request)
}

func (a *controlAgent) goesTwice(request cluster.ChangeRequest) bool {
	return request.Account != nil && a.node.Map().Active < version.Second
}

func (a *controlAgent) sendChangeRequest(to cluster.NodeID, relayed bool, request cluster.ChangeRequest) {
	if a.goesTwice(request) {
		a.sendRequestIn(callItem, to, relayed, request)
		request.Account = nil
	}
	a.sendRequestIn(changeRequestItem, to, relayed, request)
}

func (a *controlAgent) sendRequestIn(kind byte, to cluster.NodeID, relayed bool, request cluster.ChangeRequest) {
	a.node.outbox.send(to, func(dst []byte) []byte { return request.Append(codec.AppendBool(append(dst, kind), relayed)) })
}

func (a *controlAgent) decodeChangeRequest(item codec.Reader) (take func(), _ error) {
	relayed := item.Bool()
	request, err := cluster.DecodeChangeRequest(item.Rest())
	return func() { a.receiveChangeRequest(relayed, request) }, err
}

func (a *controlAgent) receiveChangeRequest(relayed bool, request cluster.ChangeRequest) {
	switch n, leader := a.node, a.controlLeader(); {
	case leader == 0:
	case leader == n.config.ID:
		if len(a.requests) < 12*len(n.Map().Shards) { // more means that planning is held up
			a.requests = append(a.requests, request)
		}
	case !relayed:
		a.sendChangeRequest(leader, true, request)
	}
}
