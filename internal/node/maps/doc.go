// Package maps decides which cluster map a node goes by, saves that, and spreads it to peers.
//
// Only the control shard makes maps. The goal is that every node soon has the newest, and that none takes a map of another
// cluster, or of another history of its own.
//
// # Invariants
//
//  1. A node takes only a map that follows its own (keeper.go).
//  2. If a peer's map is from another history of the cluster, the node answers nothing until its own map flags every value (forks.go).
//  3. Nodes with empty folders can't tell a new cluster from one that has lost its disks. So only an operator founds one (founding.go).
//  4. A node that has only its settings takes the cluster's map only once its folder has been checked against that (settling.go).
//  5. Tombstones are saved before the map that names them (stored.go).
//
// # How a map spreads
//
// Every frame between nodes carries the version of its sender's map, and a sender that is behind gets the newer map back.
// A map names its tombstones, which may be many, by where they end. A node that lacks some asks any peer for them (tombstones.go).
//
// A [Keeper] belongs to the loop, unless a comment says otherwise. It gives each map that it takes to its [Node],
// which keeps that together with its replicas.
package maps
