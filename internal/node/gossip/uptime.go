package gossip

import (
	"encoding/json"
	"fmt"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node/peer"
)

// A cluster's standby may have been promoted while it was down. Until somebody has looked, it takes events but calls no value ok.
// The look goes from node to node, and needs no control shard. See journal/returning-region.md.

// Uptime is what one node knows of its cluster's.
type Uptime struct {
	config Config
	Known  region.Uptime
}

// NewUptime knows nothing yet.
func NewUptime(config Config) *Uptime {
	u := &Uptime{config: config}
	config.Mail.Handle(peer.UptimeItem, u.decode)
	return u
}

// Extend says that the cluster answers callers at a time that its nodes agree on.
func (u *Uptime) Extend(now int64) { u.Known.Join(region.Uptime{From: now, Until: now}, now) }

// Present returns the zero value unless the node has lately heard of some shard's majority.
func (u *Uptime) Present() region.Uptime {
	if u.Known.Lasts(u.config.Host.Wall()) {
		return u.Known
	}
	return region.Uptime{}
}

// NoteLook adds a look at a backup or the lease, and tells every member.
func (u *Uptime) NoteLook(backup string, at int64) {
	u.Known.NoteLook(backup, at)
	for _, member := range u.config.Map().Nodes {
		u.Tell(member.ID)
	}
}

// Tell sends what is known to a peer, but only if the cluster has a standby or a lease.
func (u *Uptime) Tell(to cluster.NodeID) {
	if !u.config.Map().Coverage.MayBeReplaced() && u.Known.Looks[region.LeaseLook] == 0 || u.Known.From == 0 {
		return
	}
	uptime := u.Known
	u.config.Mail.Send(to, func(dst []byte) []byte {
		text, _ := json.Marshal(uptime) // names and numbers always encode
		return append(append(dst, peer.UptimeItem), text...)
	})
}

func (u *Uptime) decode(_ peer.Sender, item codec.Reader) (take func(), _ error) {
	var theirs region.Uptime
	err := json.Unmarshal(item.Rest(), &theirs)
	return func() { u.Known.Join(theirs, u.config.Host.Wall()) }, err
}

// Doubt returns for how long another cluster may have been active, or zero. It takes the node's map.
func (u *Uptime) Doubt(m *cluster.Map) time.Duration {
	if t := &m.Coverage; t.MayBeReplaced() || t.Lease.URL != "" {
		now := u.config.Host.Wall()
		if until := u.Known.ActiveUntil(t, now); until != region.Whole {
			return region.Age(until, now)
		}
	}
	return 0
}

// LacksLease reports that the cluster has a lease, and that this node has heard of no renewal which still holds.
func (u *Uptime) LacksLease(m *cluster.Map, now int64) bool {
	return now >= u.Known.LeaseEnd(&m.Coverage)
}

// Problem says what an operator must do about a doubt or an ended lease, or returns "".
func (u *Uptime) Problem() string {
	t := &u.config.Map().Coverage
	if t.Standby == nil && u.LacksLease(u.config.Map(), u.config.Host.Wall()) {
		return fmt.Sprintf("it refuses events, since the lease at %s has ended. `velocity backup --follow` renews it. "+
			"If its store is lost and no standby was promoted, run `velocity promote --yes --lease off`", t.Lease.URL)
	}
	unchecked := u.Known.Unchecked(t)
	if len(unchecked) == 0 {
		return ""
	}
	commands := fmt.Sprintf("`velocity restore %s`", unchecked[0].URL)
	for _, place := range t.Own.Places {
		if place.ID == unchecked[0].Follows || unchecked[0].Follows == "" {
			commands = fmt.Sprintf("`velocity backup %s` or %s", place.URL, commands)
		}
	}
	return "its values are stale, since the standby may have been promoted while the cluster was down. Run " + commands +
		" to find out, or `velocity promote --yes` if you know that it wasn't"
}
