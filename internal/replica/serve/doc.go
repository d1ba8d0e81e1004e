// Package serve is a replica's request path: it holds coordinators' frames, has them counted, and answers them.
//
// The goal is that a request waits for one sync and nothing else. So a replica that accepts a write does three things side by
// side: it appends the frame to the write-ahead log, has the workers count its rows, and lists it in a notice to its peers.
// The frame is then held until the shard's log brings it back as an entry. No request waits for that.
//
// # Invariants
//
//  1. SYNCED leaves only once the write-ahead log has the frame on disk.
//  2. Values leave as exact only once they are covered (see package cover). If the cover rests on a write that was counted
//     after the values were read, they are read again.
//  3. A replica gives values only while it has counted every write that it holds. One that is behind may store writes without
//     counting them, and then leaves the values to its peers.
//  4. A write that is held isn't counted again when the log brings it.
//  5. A replica gives no figures for a key that it leaves to its peers.
//
// # The files
//
// [Path.Accept] is the place to start reading.
//
//	accept.go    which frames are held, and which declined
//	shed.go      declining the same writes as the other replicas, and sparing light callers
//	strain.go    warning callers when the cores are too starved to keep the log up
//	answer.go    SYNCED once a frame is on the disk, and its values once they are covered
//	owed.go      the answers that are still open, and giving them up
//	storing.go   storing frames without counting them, while the replica is both behind and needed
//	leaving.go   when a third of the keys is left to the other replicas
//	peers.go     notices to and from the other replicas, and fetching what they list
//	notices.go   when a notice leaves
//	apply.go     frames that the log brings, and the writes that outlast the replica's files
//
// All of it runs on the loop.
package serve
