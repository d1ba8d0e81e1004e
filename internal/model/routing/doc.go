// Package routing says which shard has which keys, also while some are moving.
//
// A key's hash falls in one range of a [Table], and each range belongs to a shard. When shards are added or retired,
// [Table.Spread] makes a new table that moves few keys. A range then goes from its giver to its taker.
//
// The goal is that keys move while the cluster serves, and that every value stays exact. So a move takes several steps, each a
// [Step]:
//
//	step      writes go to   values come from
//	Sending   the giver      the giver, which offers its old rows to a new taker
//	Copying   both           the giver, which offers the rest
//	Ready     both           the giver, and for a write both
//	Switched  both           the taker
//	Leaving   the taker      the taker
//
// # Invariants
//
//  1. Each step is a version of the feature definitions, so every frame names the step that it was routed by.
//  2. A step ends only once every shard refuses calls of the one before. So calls that overlap are at most one step apart.
//  3. An id counts once, so a row that reaches a taker twice does no harm.
//
// This package only has the tables. Package replica/rollout takes the shards through the steps.
package routing
