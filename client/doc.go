// Package client records events in a Velocity cluster and reads their counts.
//
// A process needs one [Client], which it gets from [Dial]. [Client.Record] stores an event and returns the counts that include
// it, and [Client.Counts] only reads. Both wait for the reply. [Client.StartRecord] and [Client.StartCounts] don't wait, and
// don't allocate.
//
// # What a caller can rely on
//
//  1. A reply comes by the call's deadline. A feature that isn't known to be exact by then is flagged, so check each
//     [Feature.Status].
//  2. An event's [Outcome] is [Stored] only once a majority of the replicas of each of its keys have it on disk.
//  3. An id counts once. So after [ErrUnknown] it is safe to send the event again, with the same ID and Time.
//     [Options.ResendFor] has the client do that.
//  4. No call depends on any one node. The client reconnects by itself, and follows changes to the cluster's nodes and
//     features.
//
// # How a call travels
//
// The client first checks the event against the cluster's feature definitions. If its token may have the hashing secret, it
// also hashes the identifiers, so that they never leave the process.
//
// A quiet client then relays the call through one node, where it shares messages with other callers' calls. If the answer is
// late or flagged, the client sends the call to another node as well. A busy client that has the secret saves that hop, and
// talks to the replicas of each key itself. The client moves between the two ways as its rate changes.
//
// docs/go-client.md has examples.
package client
