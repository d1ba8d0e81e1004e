// Package entry is what a shard's log can say, and how to read rows back from it.
package entry

import (
	"math"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/raft"
)

// An entry's first byte is its kind. Varints follow; docs/formats/entries.md lists them.
const (
	Rows       byte = iota + 1 // the leader's time, or zero; then rows
	Seat                       // seat, Raft id: a new incarnation
	Marker                     // seat, its incarnation, the writer's seat, its incarnation, whether it was serving
	Founding                   // how far incarnations jump and which seats were lost, then each seat's Raft id or zero
	Document                   // version, then JSON
	Delivered                  // index, then pairs of a lagging shard and its index
	Backfill                   // definitions version, a step, then the step's fields
	Tombstones                 // how many come before these, then an event.TombstoneList
	Comparison                 // the time as of which replicas digest their buckets
	Handover                   // seat, its incarnation
	Renewal                    // like a Document, and made in the knowledge of an accepted risk
	Frames                     // the leader's time, or zero; then frames
	Lap                        // like a Comparison, or zero for no digest
	Shortfall                  // the index of a founding entry that lacks earlier ones, a Raft id from it, and the version of the document then
	Cut                        // the seat that recomputes the step which ends here
)

// NoIndex is past every entry.
const NoIndex = math.MaxUint64

// Encode returns an entry of a kind.
func Encode(kind byte, values ...uint64) []byte {
	return codec.AppendUvarints([]byte{kind}, values...)
}

// Flag encodes a flag among an entry's varints.
func Flag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

// KindOf returns an entry's kind, or zero if it opens a term or changes the members.
func KindOf(e raft.Entry) byte {
	if e.Change != nil || len(e.Data) == 0 {
		return 0
	}
	return e.Data[0]
}
