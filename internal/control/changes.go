package control

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/placement"
)

const (
	// leastSeatsToMove leaves a majority while one seat changes hands.
	leastSeatsToMove = 3
	// MaxNodes is the most that a cluster admits.
	MaxNodes = 2000
)

// ErrRefused marks a change that the cluster won't make.
var ErrRefused = errors.New("refused")

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
}

// Join returns the map with a new node, which is given its id. It returns nil if m has that node already.
func Join(m *cluster.Map, name, addr, zone string) (*cluster.Map, error) {
	switch known, seats := m.NodeNamed(name), m.Seats(); {
	case known != nil && known.Addr == addr && known.Zone == zone:
		return nil, nil
	case known != nil:
		return nil, refuse("%s is already a node, at %s in zone %q; join under a new name, and replace the old one",
			name, known.Addr, known.Zone)
	case slices.ContainsFunc(m.Nodes, func(n cluster.Node) bool { return n.Addr == addr }):
		return nil, refuse("another node has the address %s", addr)
	case seats < leastSeatsToMove:
		return nil, refuse("shards can move only with %d seats or more, and this cluster's have %d", leastSeatsToMove, seats)
	case len(m.Nodes) >= MaxNodes || m.LastNode == math.MaxUint16:
		return nil, refuse("a cluster has at most %d nodes at a time, and %d in its life", MaxNodes, math.MaxUint16)
	}
	next := m.Next()
	next.LastNode++
	next.Nodes = append(next.Nodes, cluster.Node{ID: next.LastNode, Name: name, Addr: addr, Zone: zone})
	return next, nil
}

// Depart returns the map in which a node leaves, or with cluster.Staying stays after all. Its seats go first to heir, unless that
// is empty. Depart returns nil if m says so already.
func Depart(m *cluster.Map, health Health, name string, how cluster.Departure, heir string) (*cluster.Map, error) {
	next := m.Next()
	n := next.NodeNamed(name)
	if n == nil && how == cluster.Removing && slices.Contains(m.Removed, name) {
		return nil, nil
	} else if n == nil {
		return nil, refuse("the cluster has no node named %q", name)
	}
	n.Leaving, n.Heir = how, 0
	if heir != "" {
		successor := next.NodeNamed(heir)
		if successor == nil || successor.Leaving != cluster.Staying || health.Presence(successor.ID) != Up {
			return nil, refuse("%s must have joined, be up and be staying to replace %s", heir, name)
		}
		n.Heir = successor.ID
	}
	if *n == *m.Node(n.ID) {
		return nil, nil
	}
	if how != cluster.Staying {
		if err := checkDeparture(m, next, health, n, []string{name}); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// Onward returns the members whose names differ from a name only by ending in a number that is no lower.
func Onward(m *cluster.Map, name string) (names []string) {
	stem, least := SplitNumber(name)
	for _, n := range m.Nodes {
		otherStem, number := SplitNumber(n.Name)
		if otherStem == stem && number >= least {
			names = append(names, n.Name)
		}
	}
	return names
}

// SplitNumber returns -1 for a name that doesn't end in a number.
func SplitNumber(name string) (stem string, number int) {
	stem = strings.TrimRight(name, "0123456789")
	number, err := strconv.Atoi(name[len(stem):])
	if err != nil {
		return name, -1
	}
	return stem, number
}

// RemoveOnward removes those members in one map, so that their keys move only once. It returns nil if m says so already.
func RemoveOnward(m *cluster.Map, health Health, name string) (*cluster.Map, error) {
	if _, number := SplitNumber(name); number < 0 {
		return nil, refuse("the name %q doesn't end in a number", name)
	}
	next, leavers := m.Next(), Onward(m, name)
	for _, leaver := range leavers {
		next.NodeNamed(leaver).Leaving = cluster.Removing
	}
	if slices.Equal(next.Nodes, m.Nodes) {
		return nil, nil
	}
	for _, leaver := range leavers {
		if err := checkDeparture(m, next, health, next.NodeNamed(leaver), leavers); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// checkDeparture is for one of some nodes that leave together. A shard must be able to spare at least one of them, which then goes first.
func checkDeparture(before, after *cluster.Map, health Health, n *cluster.Node, leavers []string) error {
	nodesBefore, _ := candidates(before, health)
	nodesAfter, _ := candidates(after, health)
	for _, seats := range []int{after.Seats(), len(after.Control.Seats)} {
		if staying(after) < seats {
			return refuse("without %s, %d nodes would be left for %d seats; join another first", n.Name, staying(after), seats)
		}
		if placement.ZoneLimit(nodesAfter, seats) > placement.ZoneLimit(nodesBefore, seats) {
			return refuse("without %s, one zone would hold a majority of a shard; join another node in zone %q first",
				n.Name, n.Zone)
		}
	}
	for id, s := range after.AllShards() {
		changingHands := s.Move != nil && health.Presence(s.Move.To) == Up && allUp(health, s.Seats)
		canGo := func(node cluster.NodeID) bool {
			return slices.Contains(leavers, after.Node(node).Name) && canSpare(health, id, s.Seats, slices.Index(s.Seats, node))
		}
		if slices.Contains(s.Seats, n.ID) && !changingHands && !after.IsFounding(id) && !slices.ContainsFunc(s.Seats, canGo) {
			return refuse("without %s, a shard would have no serving majority; \"velocity status\" shows which", n.Name)
		}
	}
	return nil
}

func allUp(health Health, nodes []cluster.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(id cluster.NodeID) bool { return health.Presence(id) != Up })
}
