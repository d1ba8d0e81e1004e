package node

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/ingest"
	"example.com/velocity/internal/node/writelog"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/delivery"
)

var (
	errNoLease     = errors.New("the cluster's lease has ended, so it stores no events; see \"velocity status\"")
	errTooFewStore = errors.New("a node that a shard needs has a nearly full or failing disk; see \"velocity status\"")
)

func (n *Node) newImporter() *ingest.Importer {
	return ingest.New(ingest.Config{
		Self: n.config.ID, Host: n.config.Host, Map: n.Map, Mail: n.mail, Send: shardHost{n}.Send,
		Leader: n.leaderOf, AgreedTime: n.agreedTime, MemoryShare: n.memoryForOffers, Refusal: n.importRefusal,
	})
}

// StartImport logs encoded events of any age, and calls done once every one of their keys has them.
func (n *Node) StartImport(events [][]byte, done func(error)) { n.importer.Import(events, done) }

func (n *Node) importRefusal() error {
	switch m := n.Map(); {
	case n.wal.NearlyFull():
		return writelog.ErrNearlyFull
	case slices.ContainsFunc(n.replicas(), func(r *replica.Replica) bool { return r.Shard() != cluster.Control && r.TooFewStore() }):
		return errTooFewStore
	case m.Coverage.Standby == nil && n.uptime.LacksLease(m, n.config.Host.Wall()):
		return errNoLease
	}
	return nil
}

func (n shardHost) Offer(id cluster.ShardID, offer delivery.Offer, wanted func() bool, done func(taken bool)) {
	n.importer.Offer(id, offer, wanted, done)
}

func (n shardHost) Taken(origin cluster.NodeID, token uint64) { n.importer.Taken(origin, token) }
func (n shardHost) RestAfter(bytes int) time.Duration         { return n.importer.RestAfter(bytes) }
func (n shardHost) OfferSize() int                            { return n.importer.OfferSize() }
func (n shardHost) BulkPriority() host.Priority               { return n.importer.BulkPriority() }
