package compat

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/simfs"
)

// The archives hold the history in this file, so what it records must not change.

const features = `
fields: { card: key, device: key, email: email, ip: ip, net: { network: ip }, amount: integer, outcome: label }
features:
  - { name: auths_10m, events: [auth], by: [card], window: 10m }
  - { name: spend_24h, events: [auth], by: [card], window: 24h, sum: amount }
  - { name: largest_24h, events: [auth], by: [card], window: 24h, max: amount }
  - { name: devices_7d, events: [auth], by: [card], window: 7d, distinct: device }
  - { name: declines_1h, events: [auth], by: [card], window: 1h, where: { outcome: [declined] } }
  - { name: email_auths_1h, events: [auth], by: [email], window: 1h }
  - { name: net_cards_1h, events: [auth], by: [net], window: 1h, distinct: card }

  # Archives from before release 0.4 lack these.
  - { name: least, events: [auth], by: [card, email], window: 24h, min: amount }
  - { name: mean, events: [auth], by: [card, email], window: 24h, avg: amount, exclude_current: true }
  - { name: spread, events: [auth], by: [card, email], window: 24h, stddev: amount }
  - { name: small_today, events: [auth], by: [card, email], window: day, timezone: Europe/Paris, where: { amount: { lt: 50 }, outcome: { not: [declined] } } }
  - { name: since_550, events: [auth], by: [card, email], window: 24h, sum: amount, reset_on: { events: [auth], where: { amount: { ge: 550, le: 550 } } } }
  - { name: devices_1h, events: [auth], by: [card, email], window: 1h, distinct: device, reply_to: [login] }
  - { name: devices_24h, events: [auth], by: [card, email], window: 24h, distinct: device, reply_to: [login] }
`

// Payments up to recomputed are in the batch views, those up to logged in the shard logs, and the rest only in the
// write-ahead logs. All of that is over within historyTakes.
const (
	recomputed, logged, payments = 600, 690, 700

	historyTakes = 8 * time.Minute
)

// payment n is of the amount n. Every hundredth is on the card "quiet", 1 is on "erased", and the rest are on "busy".
func payment(n int) *intake.Event {
	card, outcome := "busy", "approved"
	if n%100 == 0 {
		card = "quiet"
	} else if n == 1 {
		card = "erased"
	}
	if n%10 == 5 {
		outcome = "declined"
	}
	return &intake.Event{
		ID: fmt.Sprint("payment-", n), Type: "auth", Time: time.UnixMilli(simhost.StartWall + 100*int64(n-1)),
		Fields: []intake.Field{
			intake.Text("card", card), intake.Text("device", fmt.Sprint("device-", n%350)),
			intake.Text("email", "Ada@Example.com"), intake.Text("ip", fmt.Sprint("192.0.2.", n%200)),
			intake.Int("amount", int64(n)), intake.Text("outcome", outcome),
		},
	}
}

func (c *testCluster) recordPayments(after, through int) {
	for n := after + 1; n <= through; n++ {
		c.record(payment(n))
	}
}

// firstMap is that of three nodes and three shards, at the newest cluster version.
func firstMap(t *testing.T, name string, defs *feature.Set) *cluster.Map {
	nodes := []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}}
	m, err := cluster.NewMap(name, hasher.Fingerprint(), nodes, 3, 3, defs)
	if err != nil {
		t.Fatal(err)
	}
	m.Active = version.Newest().Cluster
	return m
}

// writeHistory returns the disk of a cluster that was killed just after it had acknowledged the last payment.
func writeHistory(t *testing.T) *simfs.FS {
	defs, err := featurefile.Parse("features.yaml", []byte(features))
	if err != nil {
		t.Fatal(err)
	}
	disk := simfs.New(1)
	c := start(t, disk, firstMap(t, "archived", defs), 70*time.Second, func(config *node.Config) {
		config.Sizes.KeepsWaste = config.ID == 2 // so that its segments are joined, and the others' are copied
	})
	c.recordPayments(0, recomputed)
	c.retireAShard()
	c.erase("erased", 1100) // enough to fill a page of tombstones
	c.recompute()
	c.writeBases()
	c.recordPayments(recomputed, logged-10)
	c.Run(time.Minute) // for the next payments to make the stream save itself
	c.recordPayments(logged-10, logged)
	c.Run(5 * time.Minute) // for full log files to be sealed
	c.recordPayments(logged, payments)
	return disk.Clone()
}

// retireAShard leaves moved ranges and stamped events.
func (c *testCluster) retireAShard() {
	next := control.FixShards(c.nodes[0].Map(), 2)
	c.must(c.nodes[0].ProposeMap(next))
	c.awaitRollout("a shard to retire", func(m *cluster.Map) bool { return len(m.Shards) == next.FixedShards })
}

// awaitRollout waits until every node's map has a change, and its backfill has ended.
func (c *testCluster) awaitRollout(what string, has func(*cluster.Map) bool) {
	c.t.Helper()
	c.Run(10 * time.Second) // for most of its steps
	for _, n := range c.nodes {
		c.await(what, func() bool { return has(n.Map()) && n.Map().Upcoming == nil && !n.Map().Features.Backfilling })
	}
	c.coordinator.SetMap(c.nodes[0].Map())
}

func (c *testCluster) writeBases() {
	c.eachReplica(func(r *replica.Replica) {
		if group := r.Inspector().Raft; group.Leading() {
			group.Propose(entry.Encode(entry.Lap, 0))
		}
	})
	c.eachReplica(func(r *replica.Replica) { c.await("a lap", func() bool { return r.Status().Counts.Laps > 0 }) })
}

// erase makes up the count with unused cards.
func (c *testCluster) erase(card string, count int) {
	var list event.TombstoneList
	for n := range count {
		list = list.With(event.Tombstone{Mark: hasher.Marker().Mark(hasher.Identifier([]byte(card))), At: c.Wall()})
		card = fmt.Sprint("unused-", n)
	}
	next, err := control.Erase(c.nodes[0].Map(), list)
	c.must(err)
	c.must(c.nodes[0].ProposeMap(next))
	for _, n := range c.nodes {
		c.await("the erasure", func() bool { return new(n.Status()).ErasuresOffDisk() == count })
	}
}
