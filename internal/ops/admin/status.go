package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// statusTimeout is how long a node has to describe itself before it is reported as down.
const statusTimeout = 2 * time.Second

// Status is the cluster as one node finds it, by asking all.
type Status struct {
	Cluster    string        `json:"cluster"`
	MapVersion uint64        `json:"map_version"`
	Features   int           `json:"features"`
	Healthy    bool          `json:"healthy"`           // every node is up and can write, and every seat is served
	Removed    bool          `json:"removed,omitempty"` // the node that was asked is no longer a member
	Nodes      []NodeStatus  `json:"nodes"`
	Shards     []ShardStatus `json:"shards"`
	Control    ShardStatus   `json:"control"` // holds the cluster map, and is never on the request path
	Rollout    Rollout       `json:"rollout"`
	Standby    *Standby      `json:"standby,omitempty"`
	Gaps       []Gap         `json:"gaps,omitempty"`
	Lease      string        `json:"lease,omitempty"` // where it is
	Placement

	ClusterVersion version.Cluster `json:"cluster_version"` // the active one

	takenAt int64
}

// NodeStatus adds up one node's replicas.
type NodeStatus struct {
	cluster.Node
	Up      bool   `json:"up"`
	Error   string `json:"error,omitempty"`
	Version string `json:"version,omitempty"`
	Totals

	Speaks version.Cluster `json:"speaks,omitempty"` // its newest cluster version

	mapVersion uint64
	mostSeats  int
}

// A ShardState says how well a shard is served.
type ShardState string

// The states.
const (
	Whole       ShardState = "ok"          // every seat is served
	Degraded    ShardState = "degraded"    // a majority is, so answers are exact
	Unavailable ShardState = "unavailable" // no majority is
)

// ShardStatus describes a shard, and those of its replicas whose nodes answered.
type ShardStatus struct {
	ID       cluster.ShardID `json:"id"`
	State    ShardState      `json:"state"`
	Seats    []string        `json:"seats"`
	Serving  int             `json:"serving"`
	Leader   string          `json:"leader,omitempty"`
	Replicas []ReplicaStatus `json:"replicas"`
}

// ReplicaStatus is what one node says of a shard.
type ReplicaStatus struct {
	Node   string         `json:"node"`
	NodeID cluster.NodeID `json:"node_id"`
	replica.Status
}

// AllShards returns Shards and Control.
func (s *Status) AllShards() []ShardStatus { return append(slices.Clone(s.Shards), s.Control) }

// Status asks for the state of every node and shard.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return fetch[Status](ctx, c, http.MethodGet, statusPath)
}

// FromCurrentMember reports that the status came from a member that has m or a later map.
func (s *Status) FromCurrentMember(m *cluster.Map) bool {
	return !s.Removed && s.MapVersion >= m.Version
}

// MembersStatus is Status from the first node that answers as a member, of those in the map of the client's own node.
// That one may have been removed, and its map is then out of date for good.
func (c *Client) MembersStatus(ctx context.Context) (*Status, error) {
	m, err := c.Map(ctx)
	if err != nil {
		return nil, err
	}
	others := &Client{Client: c.OfCluster(m.ID)}
	for _, n := range m.Nodes {
		attempt, cancel := context.WithTimeout(ctx, 2*statusTimeout)
		s := new(Status)
		err := others.decode(attempt, n.Addr, http.MethodGet, statusPath, s)
		if cancel(); err == nil && s.FromCurrentMember(m) {
			return s, nil
		}
	}
	return nil, errors.New("no member that it knows of answers")
}

// Map asks for the cluster's layout and definitions.
func (c *Client) Map(ctx context.Context) (*cluster.Map, error) {
	return fetch[cluster.Map](ctx, c, http.MethodGet, mapPath)
}

// LocalStatus is what a node says of itself.
type LocalStatus struct {
	Version string          `json:"version"`
	Status  node.Status     `json:"status"`
	Speaks  version.Cluster `json:"speaks"`
}

func (h *handler) ownStatus() LocalStatus {
	return LocalStatus{h.Version, h.Node.Status(), version.Newest().Cluster}
}

func (h *handler) localStatus(r *http.Request) (LocalStatus, error) {
	return h.ownStatus(), h.checkAddressee(r)
}

func (h *handler) status(ctx context.Context) *Status {
	m := h.Node.Map()
	locals, errs := AskAll(ctx, h.Others, m, h.Self, localStatusPath, h.ownStatus)
	s := Summarize(m, locals, errs)
	self := slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.ID == h.Self })
	s.Removed = self < 0 || locals[self].Status.Removed
	return s
}

// AskAll gets a path from all the other nodes at once, and returns a reply or an error for each of the map's nodes.
func AskAll[T any](ctx context.Context, c *Client, m *cluster.Map, self cluster.NodeID, path string, own func() T) ([]T, []error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	path, query, _ := strings.Cut(path, "?")
	return askEach(m.Nodes, func(n cluster.Node, reply *T) error {
		if n.ID == self {
			*reply = own()
			return nil
		}
		return c.decode(ctx, n.Addr, http.MethodGet, fmt.Sprintf("%s?node=%d&%s", path, n.ID, query), reply)
	})
}

// Summarize describes the cluster from what AskAll returned.
func Summarize(m *cluster.Map, locals []LocalStatus, errs []error) *Status {
	s := &Status{Cluster: m.Cluster, MapVersion: m.Version, Features: len(m.Features.Features), Healthy: true, ClusterVersion: m.Active}
	replicas := map[cluster.ShardID][]ReplicaStatus{}
	for i, n := range m.Nodes {
		if errs[i] != nil {
			s.Nodes, s.Healthy = append(s.Nodes, NodeStatus{Node: n, Error: errs[i].Error()}), false
			continue
		}
		s.Nodes = append(s.Nodes, NodeStatus{Node: n, Up: true, Version: locals[i].Version, Speaks: locals[i].Speaks, Totals: Total(locals[i].Status)})
		s.Nodes[i].mapVersion, s.Nodes[i].mostSeats = locals[i].Status.MapVersion, locals[i].Status.MostSeats
		s.Healthy = s.Healthy && locals[i].Status.WALError == "" && locals[i].Status.Problem == ""
		for _, replica := range locals[i].Status.Shards {
			replicas[replica.Shard] = append(replicas[replica.Shard], ReplicaStatus{n.Name, n.ID, replica})
		}
	}
	for _, shard := range m.Shards {
		s.Shards = append(s.Shards, describeShard(m, shard.ID, replicas[shard.ID]))
	}
	s.Control = describeShard(m, cluster.Control, replicas[cluster.Control])
	s.Placement, s.Rollout = describePlacement(m, s), DescribeRollout(m, time.Now())
	s.Standby, s.Gaps = describeStandby(m), describeGaps(m, time.Now())
	s.Lease, s.takenAt = m.Coverage.Lease.URL, time.Now().UnixMilli()
	s.Healthy = s.Healthy && !slices.ContainsFunc(s.AllShards(), func(each ShardStatus) bool { return each.State != Whole })
	return s
}

func describeShard(m *cluster.Map, id cluster.ShardID, replicas []ReplicaStatus) ShardStatus {
	s := ShardStatus{ID: id, State: Unavailable, Replicas: replicas}
	for _, seat := range m.Shard(id).Seats {
		s.Seats = append(s.Seats, m.Node(seat).Name)
	}
	isPlaced := func(r ReplicaStatus) bool { return slices.Contains(m.Shard(id).Nodes(), r.NodeID) }
	waits := slices.ContainsFunc(replicas, func(r ReplicaStatus) bool { return isPlaced(r) && r.Phase == membership.Waiting })
	for _, replica := range replicas {
		if replica.Phase != membership.Serving || waits && !isPlaced(replica) { // that one serves another history
			continue
		}
		s.Serving++
		if replica.Leader == replica.NodeID {
			s.Leader = replica.Node
		}
	}
	if s.Serving >= len(s.Seats) {
		s.State = Whole
	} else if s.Serving >= cluster.Majority(len(s.Seats)) {
		s.State = Degraded
	}
	return s
}
