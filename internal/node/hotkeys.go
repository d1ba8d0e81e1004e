package node

import "example.com/velocity/internal/counts"

// HotKeys returns up to perReplica of the busiest keys of each serving replica.
func (n *Node) HotKeys(perReplica int) (keys []counts.HotKey) {
	for _, r := range n.replicas() {
		keys = append(keys, r.HotKeys(perReplica)...)
	}
	return keys
}
