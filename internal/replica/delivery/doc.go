// Package delivery gets rows into the logs of shards whose replicas never held them: the rest of an event that reached only
// some of its shards, backfills and imports.
//
// An event's shards store it separately, with no transaction between them. So a coordinator that dies can leave it on only
// some of its keys. The goal is that it then reaches the others without that coordinator, so that in the end it counts on all
// its keys or on none.
//
// # Invariants
//
//  1. A row that other shards may lack is marked Forward in its shard's log. A coordinator's confirmation spares nearly all
//     rows that mark.
//  2. The log keeps such a row until every other shard has taken its share. That progress is logged, so a new leader goes on
//     from it (state.go).
//  3. An offer is repeated until it is taken. That is safe, since an id counts once.
//  4. An offer counts as taken only once its entries are committed in the receiving shard's log.
//
// # Design
//
// A leader's [Forwarder] reads the marked rows back from its log, and sends each other shard its share as an [Offer]
// (forward.go, round.go). It keeps a cursor for each shard, so a dead one stalls nobody.
//
// A leader's [Inbox] takes offers from other shards and from imports, and proposes them (inbox.go). It takes them only while
// the replica has room to spare beside live writes, and that sets the pace.
package delivery
