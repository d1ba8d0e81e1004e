// Package feature holds the definitions: which fields events have, and what is counted on which key.
//
// The goal is that they can change while a cluster serves, and that no value is called exact before it has all its events.
// A [Set] is one version of them. It has three parts, each with the methods that need only that part:
//
//	Rules    the fields and event types, the features, and the groups of features that share a key and are stored together
//	Missing  what the log lacks, such as a field before it was declared (package model/missing)
//	Rollout  how far the shards are in taking this version: its backfill, its fence, and which shard has which keys
//
// The methods of the Set itself join those parts. Most return the next version, or the same one with other gaps.
//
// # Invariants
//
//  1. A Set never changes once it is shared. Changes are made to a copy.
//  2. What is stored keeps its meaning. Fields and event types keep their numbers, and a feature that counts otherwise gets a new group (evolve.go).
//  3. A version number never names two sets of rules, even after an accepted risk (lineage.go).
//  4. A feature is Whole only once its window starts after every gap that concerns it (history.go).
//
// # A change
//
// [Set.Evolve] returns a version that is Backfilling, in which the new features give no values. Once every shard has replayed
// its log for them, [Set.Backfilled] returns the next, which says from when each is whole.
package feature
