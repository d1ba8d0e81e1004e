package node

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
)

// A cluster's standby may have been promoted while it was down. Until somebody has looked, it takes events but calls no value ok.
// The look goes from node to node, and needs no control shard. See journal/returning-region.md.

// extendUptime goes by the shards that answer callers. Nodes agree on the time long before, as while they wait for a missing one.
func (n *Node) extendUptime() {
	answers := func(r *replica.Replica) bool { return r.Shard() != cluster.Control && r.ServesInMajority() }
	if now := n.agreedTime(); now != 0 && slices.ContainsFunc(n.replicas(), answers) {
		n.uptime.Join(region.Uptime{From: now, Until: now}, now)
	}
}

// tellUptime sends nothing unless the cluster has a standby or a lease.
func (n *Node) tellUptime(to cluster.NodeID) {
	if !n.Map().Coverage.MayBeReplaced() && n.uptime.Looks[region.LeaseLook] == 0 || n.uptime.From == 0 {
		return
	}
	uptime := n.uptime
	n.outbox.send(to, func(dst []byte) []byte {
		text, _ := json.Marshal(uptime) // names and numbers always encode
		return append(append(dst, uptimeItem), text...)
	})
}

func (n *Node) decodeUptime(text []byte) (take func(), _ error) {
	var theirs region.Uptime
	err := json.Unmarshal(text, &theirs)
	return func() { n.uptime.Join(theirs, n.config.Host.Wall()) }, err
}

// doubt returns for how long another cluster may have been active, or zero.
func (n *Node) doubt() time.Duration {
	if t := &n.Map().Coverage; t.MayBeReplaced() || t.Lease.URL != "" {
		now := n.config.Host.Wall()
		if until := n.uptime.ActiveUntil(t, now); until != region.Whole {
			return region.Age(until, now)
		}
	}
	return 0
}

// lacksLease reports that the cluster has a lease, and that this node has heard of no renewal which still holds.
func (n *Node) lacksLease(m *cluster.Map, now int64) bool {
	return now >= n.uptime.LeaseEnd(&m.Coverage)
}

func (n *Node) doubtProblem() string {
	t := &n.Map().Coverage
	if t.Standby == nil && n.lacksLease(n.Map(), n.config.Host.Wall()) {
		return fmt.Sprintf("it refuses events, since the lease at %s has ended. `velocity backup --follow` renews it. "+
			"If its store is lost and no standby was promoted, run `velocity promote --yes --lease off`", t.Lease.URL)
	}
	unchecked := n.uptime.Unchecked(t)
	if len(unchecked) == 0 {
		return ""
	}
	commands := fmt.Sprintf("`velocity restore %s`", unchecked[0].URL)
	for _, place := range t.Own.Places {
		if place.ID == unchecked[0].Follows {
			commands = fmt.Sprintf("`velocity backup %s` or %s", place.URL, commands)
		}
	}
	return "its values are stale, since the standby may have been promoted while the cluster was down. Run " + commands +
		" to find out, or `velocity promote --yes` if you know that it wasn't"
}

// Uptime returns the zero value unless the node has lately heard of some shard's majority.
func (o Operator) Uptime() region.Uptime {
	return host.Await(o.loop(), func() region.Uptime {
		if n := o.node; n.uptime.Lasts(n.config.Host.Wall()) {
			return n.uptime
		}
		return region.Uptime{}
	})
}

// NoteLook is that of the cluster's Uptime, on every node that this one reaches.
func (o Operator) NoteLook(backup string, at int64) {
	host.Await(o.loop(), func() any {
		n := o.node
		n.uptime.NoteLook(backup, at)
		for _, member := range n.Map().Nodes {
			n.tellUptime(member.ID)
		}
		return nil
	})
}
