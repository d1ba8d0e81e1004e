package main

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/security"
)

// parsePeers reads entries of the form NAME=HOST:PORT[@ZONE].
// Ids follow the names, with n2 before n10, so the order of the entries doesn't matter.
func parsePeers(entries []string) ([]cluster.Node, error) {
	var nodes []cluster.Node
	for _, entry := range entries {
		var n cluster.Node
		name, place, _ := strings.Cut(strings.TrimSpace(entry), "=")
		n.Name = name
		n.Addr, n.Zone, _ = strings.Cut(place, "@")
		host, port, err := net.SplitHostPort(n.Addr)
		if err != nil || host == "" || port == "" || net.ParseIP(host).IsUnspecified() {
			return nil, fmt.Errorf("%q isn't NAME=HOST:PORT[@ZONE], with an address that other nodes can dial", entry)
		}
		if err := security.CheckName(n.Name); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(nodes, func(other cluster.Node) bool { return other.Name == n.Name || other.Addr == n.Addr }) {
			return nil, fmt.Errorf("%q repeats the name or the address of another node", entry)
		}
		nodes = append(nodes, n)
	}
	slices.SortFunc(nodes, func(a, b cluster.Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	for i := range nodes {
		nodes[i].ID = cluster.NodeID(i + 1)
	}
	return nodes, nil
}
