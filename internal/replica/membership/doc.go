// Package membership decides who a shard's replicas are, who leads them, and whether this one may serve.
//
// The goal is one rule: a replica serves only if it has every event that its seat has acknowledged. Raft alone doesn't give
// that, for two reasons. An event is acknowledged from the write-ahead logs, before Raft has it. And Raft trusts a disk to
// keep what it was given, while a real one may come back empty, or as an older copy.
//
// # Invariants
//
//  1. A seat's incarnation rises whenever the seat changes hands. A reply from an earlier incarnation never makes a majority
//     with one from a replica that knows the later.
//  2. A new holder serves only once the log has every event that the seat may have acknowledged. For that, the other replicas
//     drain: each gets all its held writes into the log, and then logs a marker that says so.
//  3. A replica that can't prove that its disk is as it left it takes its seat again, as a new replica would. The proof is its
//     node's witness, together with its peers' word.
//  4. A shard that has lost its majority resumes only once the replicas of all its seats are back, and most of their disks are
//     intact. Anything less takes an operator's accepted risk, and values are then flagged.
//
// docs/membership.md walks through each case.
//
// # Words
//
//	beat      the message in which a replica describes itself to a peer, ten times a second
//	holder    the replica that the log gives a seat
//	keeper    the replica whose disk has what the seat has acknowledged: the holder once it has drained, and the one before until then
//	founder   the replica that leads a resume; in a Seat, any holder that a resume has seated
//	reminder  what a replica tells a peer of how far that peer's log once was, so that the peer notices an older disk
//	proof     a peer's word that all it held at some moment is in the log by some index
//
// # The files
//
//	beat.go, peers.go       who is alive, with clock.go and lag.go
//	others.go               what the shard can do without this replica
//	proofs.go               up to when this replica holds every acknowledged event
//	elections.go            who leads
//	role.go, raftid.go      this replica's seat and Raft id
//	disk.go                 what its files show of its own disk and its peers', with heard.go and promises.go
//	seating.go, markers.go  replacing a replica, with handover.go
//	resume.go, rollcall.go  restarting a shard that lost its majority, with risk.go and shortfall.go
//	history.go, diverged.go telling two histories of a shard apart
//	state.go, apply.go      what the log says about the seats
//
// All of it runs on the loop.
package membership
