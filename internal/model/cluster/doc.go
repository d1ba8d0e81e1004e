// Package cluster has the cluster map: which nodes exist, which of them hold each shard, and the feature definitions.
//
// Every node and every Go client has a copy of the [Map], so no request asks anyone where a key is. [Map.Split] divides an
// event among the shards of its keys. The control shard's log has the authoritative map. Package control makes the next one,
// and package node/maps spreads it.
//
// # Invariants
//
//  1. A Map never changes once it is shared. A change is made to the copy from [Map.Next], which has the next version.
//  2. The ids of nodes and shards are never used twice, so they aren't indexes.
//  3. A map replaces another only if it [Map.Follows] that one: it is a later map of the same cluster, and of the same
//     history.
//  4. A map without an ID is [Map.Provisional]. It is only one node's settings, and its cluster may differ.
//  5. A map keeps the top-level JSON members that it doesn't know, so a node of an earlier release can pass on a later one's
//     map (unknown.go).
//
// # When disks go back in time
//
// A control shard that goes on from older copies of its disks issues the same versions again, so a version alone can't tell
// which of two maps came from the other. A map therefore records its descent (epoch.go, edition.go). Two maps that don't
// descend from each other are forked, and are never merged. What a shard may have lost is recorded in the map too, so that
// values are flagged (losses.go).
//
// docs/cluster.md and docs/membership.md describe this for operators.
package cluster
