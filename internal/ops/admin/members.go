package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/transport/security"
)

const (
	nodesPath = Prefix + "nodes/"

	maxPlaceBytes = 255 // of an address or a zone
)

// A NodeAction changes a node's membership.
type NodeAction string

// The actions.
const (
	Join    NodeAction = "join"
	Drain   NodeAction = "drain"
	Undrain NodeAction = "undrain"
	Remove  NodeAction = "remove"
	Replace NodeAction = "replace"
)

var departures = map[NodeAction]cluster.Departure{
	Drain: cluster.Draining, Undrain: cluster.Staying, Remove: cluster.Removing, Replace: cluster.Removing,
}

// A NodeChange is an action and what it applies to.
type NodeChange struct {
	Action     NodeAction
	Name       string
	Addr, Zone string // for Join
	With       string // for Replace
	Onward     bool   // for Remove: as in control.Onward
}

// Departure returns what the action makes of a member.
func (c NodeChange) Departure() cluster.Departure { return departures[c.Action] }

func (c NodeChange) path() string {
	return nodesPath + string(c.Action) + "?" + url.Values{
		"name": {c.Name}, "addr": {c.Addr}, "zone": {c.Zone}, "with": {c.With}, "onward": {strconv.FormatBool(c.Onward)},
	}.Encode()
}

func parseNodeChange(r *http.Request) (control.Change, error) {
	query := r.URL.Query()
	c := NodeChange{
		Action: NodeAction(r.PathValue("action")), Name: query.Get("name"), Addr: query.Get("addr"), Zone: query.Get("zone"),
		With: query.Get("with"), Onward: query.Get("onward") == "true",
	}
	_, departs := departures[c.Action]
	_, _, badAddr := net.SplitHostPort(c.Addr)
	switch err := security.CheckName(c.Name); {
	case err != nil:
		return nil, err
	case c.Action != Join && !departs:
		return nil, errors.New("the actions are join, drain, undrain, remove and replace")
	case c.Action == Join && (badAddr != nil || max(len(c.Addr), len(c.Zone)) > maxPlaceBytes):
		return nil, fmt.Errorf("addr must be HOST:PORT, and it and zone at most %d bytes each", maxPlaceBytes)
	case (c.Action == Replace) != (c.With != ""):
		return nil, errors.New("replace, and only replace, needs with")
	case c.Onward && c.Action != Remove:
		return nil, errors.New("only remove takes onward")
	case c.Action == Join:
		return &control.AddNode{Name: c.Name, Addr: c.Addr, Zone: c.Zone}, nil
	}
	return &control.SetDeparture{Name: c.Name, How: c.Departure(), Heir: c.With, Onward: c.Onward}, nil
}

// ChangeNode returns a map that has the change. Shards then move by themselves. A refusal wraps control.ErrRefused.
func (c *Client) ChangeNode(ctx context.Context, change NodeChange) (*cluster.Map, error) {
	return fetch[cluster.Map](ctx, c, http.MethodPost, change.path())
}

// Presence implements control.Health.
func (s *Status) Presence(id cluster.NodeID) control.Presence {
	if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.ID == id && n.Up }) {
		return control.Up
	}
	return control.Away
}

// Condition implements control.Health.
func (s *Status) Condition(id cluster.NodeID, shard cluster.ShardID) control.Condition {
	replicas := s.replicasOf(shard)
	if i := slices.IndexFunc(replicas, func(r ReplicaStatus) bool { return r.NodeID == id }); i >= 0 {
		return node.ConditionOf(replicas[i].Status)
	}
	return control.Absent
}

// Placement says how the seats are spread, and what is being done about it.
type Placement struct {
	Moves []MoveStatus `json:"moves"`
	// Outage says that too many nodes are down or can't store for any to be replaced.
	Outage bool `json:"outage"`
	// LimitedByShards says that too few shards are fixed to keep the busiest node within 15% of the mean.
	LimitedByShards bool        `json:"limited_by_shards"`
	FixedShards     int         `json:"fixed_shards,omitempty"`
	StandingBy      []string    `json:"standing_by"`
	Resharding      *Resharding `json:"resharding,omitempty"`
}

// MoveStatus is a seat on its way to another node.
type MoveStatus struct {
	Shard cluster.ShardID `json:"shard"`
	From  string          `json:"from"`
	To    string          `json:"to"`
}

// storing is the health by which seats are placed: a node that can't store counts as silent.
type storing struct{ *Status }

func (s storing) Presence(id cluster.NodeID) control.Presence {
	if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.ID == id && n.DiskError != "" }) {
		return control.Away
	}
	return s.Status.Presence(id)
}

func describePlacement(m *cluster.Map, status *Status) Placement {
	p := Placement{Moves: []MoveStatus{}, Outage: control.Outage(m, storing{status}), LimitedByShards: control.LimitedByShards(m)}
	p.FixedShards, p.StandingBy, p.Resharding = m.FixedShards, standingBy(m), describeResharding(m, storing{status}, time.Now())
	for id, s := range m.AllShards() {
		if s.Move != nil {
			p.Moves = append(p.Moves, MoveStatus{id, m.Node(s.Seats[s.Move.Seat]).Name, m.Node(s.Move.To).Name})
		}
	}
	return p
}
