// Package rollout takes a shard through a change of the feature definitions, and on the control shard moves that change on.
//
// The goal is that features can be added, and keys can move, while the cluster serves, and that no value is called exact
// before it has all its events. The difficulty is that an event under the old definitions may be acknowledged and not yet
// logged, so a replay of the log alone could miss it.
//
// # A change
//
//  1. The control shard announces the new definitions, and each shard's leader copies them to its log (publish.go).
//  2. Coordinators begin to use them. Each leader logs a fence, after which replicas refuse calls under earlier versions
//     (fence.go).
//  3. The replicas drain. Once a majority has, the log has every event that was acknowledged under an earlier version.
//  4. The leader replays the log that far, and offers each event to the shards of the new features' keys (backfill.go).
//  5. Once every leader has reported that, the control shard announces definitions in which the new features have values
//     (report.go).
//
// # Invariants
//
//  1. Progress is logged, and an offer may be repeated, since an id counts once. So a new leader goes on from the last logged
//     step.
//  2. A report states a fact that stays true, short of an accepted risk. So reports may be late, lost or repeated.
//  3. The log doesn't expire while a replay may still need it.
//
// # Other work that takes the same way
//
//	resharding.go, pursuit.go  moving keys between shards, in the steps of package model/routing
//	loss.go, regain.go         dating what an accepted risk may have lost, and getting it back from other shards
//	carrying.go                logging again the old rows that lifetime features still need
//	breaks.go, epochs.go       recording a shard's resumes in the map
//	maps.go                    how the control shard's log stores maps
//	refill.go, legacy.go       what earlier releases left to do
package rollout
