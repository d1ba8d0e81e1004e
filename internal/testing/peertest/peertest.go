// Package peertest joins the mail of a few simulated hosts, so that one part of a node can be tested without the rest.
package peertest

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/must"
)

// A Network delivers each frame a millisecond after it was sent, unless its receiver is deaf or hasn't joined.
type Network struct {
	*simhost.Scheduler
	test testing.TB
	ends map[cluster.NodeID]*End
}

// An End is one node's host and mail.
type End struct {
	Host *simhost.Host
	Mail peer.Mail
	// Take is called with each frame that arrives. At first it takes every item.
	Take func(peer.Frame)
	// Deaf loses the frames that are sent to it.
	Deaf bool
}

// New returns a network without ends. The test fails if one of them can't decode a frame.
func New(test testing.TB) *Network {
	return &Network{Scheduler: simhost.New(1), test: test, ends: map[cluster.NodeID]*End{}}
}

// Join starts a node's process, and kills any earlier one. layout returns the node's map.
func (n *Network) Join(id cluster.NodeID, layout func() *cluster.Map) *End {
	if earlier := n.ends[id]; earlier != nil {
		earlier.Host.Kill()
	}
	end := &End{Host: n.NewHost(), Take: func(frame peer.Frame) { frame.Take(func() bool { return false }) }}
	end.Mail = peer.NewMail(end.Host, layout, func(to cluster.NodeID, parcel peer.Parcel) {
		parcel.Encode(nil, func(frame []byte) { n.carry(id, n.ends[to], frame) })
	})
	n.ends[id] = end
	return end
}

func (n *Network) carry(from cluster.NodeID, to *End, encoded []byte) {
	if to == nil || to.Deaf {
		return
	}
	frame, err := to.Mail.Decode(from, encoded)
	if err != nil {
		n.test.Errorf("a frame of node %d: %v", from, err)
	}
	to.Host.After(time.Millisecond, func() { to.Take(frame) })
}

// Every calls tick again and again, for as long as the end's process lives.
func (e *End) Every(interval time.Duration, tick func()) {
	e.Host.After(interval, func() {
		tick()
		e.Every(interval, tick)
	})
}

// Founded returns the map of a running cluster with the reference features, whose nodes are numbered from 1. Each shard has three seats.
func Founded(nodes, shards int) *cluster.Map {
	var members []cluster.Node
	for i := range nodes {
		members = append(members, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i+1)})
	}
	m := must.Get(cluster.NewMap("test", "", members, 3, shards, featurefile.Reference())).Next()
	m.ID, m.Founded, m.Active = "id", true, version.Newest().Cluster
	return m
}
