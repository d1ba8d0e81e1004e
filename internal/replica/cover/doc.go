// Package cover decides when a replica's own values are exact.
//
// An event is acknowledged once any majority has it, so any one replica may lack some. The usual cure is to read from a
// majority and merge the answers, but counts can't be merged without their events' ids. Instead, a replica makes sure that it
// lacks nothing, and then answers alone.
//
// # The rule
//
// A replica tells each peer, in a stream of notices, of every frame that it comes to hold. Its values for a frame are covered
// once enough peers to make a majority with it have listed that frame, and it has counted every write that they listed before.
//
// Suppose that replicas A and B acknowledged write w, which C never got, and that read r then reaches all three. A lists w and
// then r. C can't pass w in A's stream, so it fetches w and counts it. It then finds r there, and its values for r are
// covered. B's stream would have done as well: every acknowledged event is on some member of any majority.
//
// # Invariants
//
//  1. A stream is followed in order, with no gap. After a lost notice the replica asks for a new stream, whose first notice,
//     its start, lists all the writes that the peer holds unlogged.
//  2. A notice also names a log index, and is followed only once the replica has applied that far. That stands for the writes
//     which the peer has only from the log.
//  3. Values are covered only if they were read after all those writes were counted. [Tracker.Covered] says whether to read
//     again.
//
// A [Tracker] belongs to the loop. It has no clock and does no I/O.
package cover
