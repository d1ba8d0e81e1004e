// Package wire encodes what passes between a caller and a node, on a link.
//
// A link carries one of two conversations:
//
//	a coordinator and a replica  Frames of rows go out, and Replies come back: SYNCED, or Figures for each key, or a Refusal
//	a relay and a gateway        Calls go out, and one Answer comes back for each
//
// A [Frame] may have several replies from each replica, since its sync and its keys' values are ready at different times. A
// reply names its sender by a [Voice], which says which holder of a seat speaks. So a coordinator can tell whether its replies
// make a [Majority], even while a seat changes hands. A frame may also go through a door (door.go).
//
// Every request starts with the version of its sender's map, and a node that has a later map sends that back.
//
// The link's handshake carries the protocol's version, and docs/formats/frames.md has an outline. In the layouts here, a
// number in brackets is a size in bytes, and numbers without one are varints.
package wire

import (
	"encoding/binary"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// A FrameID names a frame for good.
type FrameID struct {
	Coordinator uint64 // drawn at random when it starts
	Number      uint64
}

// Append appends the id: coordinator (8) | number.
func (id FrameID) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, id.Coordinator), id.Number)
}

// ReadFrameID is the inverse of Append.
func ReadFrameID(in *codec.Reader) FrameID { return FrameID{in.Uint64(), in.Uvarint()} }

// A Kind says what an item of a request asks.
type Kind uint8

// The kinds.
const (
	Write   Kind = iota + 1 // store the events, and score them
	Score                   // read each event's keys as if it were stored
	Read                    // read the keys
	Confirm                 // every shard but those in Lacking has stored the events of an earlier frame
	Recall                  // say when each event's id was first seen
)

// Flags say more of a frame.
type Flags uint8

const (
	// Alone says that no other shard has a share of the frame's events.
	Alone Flags = 1 << iota
	// Again says that the events were sent before, so that the node's meters count them once.
	Again
	// Warns asks that the figures say which rows are Outranked.
	Warns
	// These are set only in the encoding.
	hasWindows
	hasStampClock
	hasUnreached
)

// Seats has a bit for each of some seats of a shard.
type Seats uint8

// AllSeats has every seat that a shard can have.
const AllSeats Seats = 1<<cluster.MaxSeats - 1

// Has reports whether a seat is among them.
func (s Seats) Has(seat uint8) bool { return s>>seat&1 != 0 }

// A Frame is some calls' rows for one shard. Each replica is sent the same, and it is never sent twice.
type Frame struct {
	Kind        Kind
	Shard       cluster.ShardID
	ID          FrameID
	Flags       Flags
	Definitions uint32 // the version of all its events
	// AsOf is that of its first call. The others' are in the same second, and so have the same windows.
	AsOf int64
	// StampClock is the earliest of its rows' (see [StampInTime]), or zero. Only from version.Fourth on can a frame have one.
	StampClock int64
	// Unreached has the seats that its coordinator can't reach. Only from version.Fourth on can a frame have any.
	Unreached Seats
	Rows      []byte // see event.Row
	// Windows are in the order of their rows.
	Windows []Window
	// Lacking is all that a Confirm has after its id.
	Lacking []cluster.ShardID
}

// AwaitsConfirmation reports a write whose events other shards may lack.
func (f *Frame) AwaitsConfirmation() bool { return f.Kind == Write && f.Flags&Alone == 0 }

// BeginRequest appends what every request starts with: the sender's map version.
func BeginRequest(dst []byte, mapVersion uint64) []byte { return binary.AppendUvarint(dst, mapVersion) }

// Append appends a frame to a request.
func (f *Frame) Append(dst []byte) []byte {
	dst = f.ID.Append(binary.AppendUvarint(append(dst, byte(f.Kind)), uint64(f.Shard)))
	if f.Kind == Confirm {
		dst = binary.AppendUvarint(dst, uint64(len(f.Lacking)))
		for _, shard := range f.Lacking {
			dst = binary.AppendUvarint(dst, uint64(shard))
		}
		return dst
	}
	dst = append(dst, byte(f.Flags)|flagIf(len(f.Windows) > 0, byte(hasWindows))|flagIf(f.StampClock != 0, byte(hasStampClock))|
		flagIf(f.Unreached != 0, byte(hasUnreached)))
	dst = codec.AppendBytes(binary.AppendVarint(binary.AppendUvarint(dst, uint64(f.Definitions)), f.AsOf), f.Rows)
	if len(f.Windows) > 0 {
		dst = appendWindows(dst, f.Windows)
	}
	if f.StampClock != 0 {
		dst = binary.AppendVarint(dst, f.StampClock-f.AsOf)
	}
	if f.Unreached != 0 {
		dst = append(dst, byte(f.Unreached))
	}
	return dst
}

// Read reads a request's next frame, without checking or copying its rows.
func (f *Frame) Read(in *codec.Reader) {
	*f = Frame{Kind: Kind(in.Byte()), Shard: cluster.ShardID(in.Uvarint()), ID: ReadFrameID(in)}
	switch f.Kind {
	case Confirm:
		for left := in.Uvarint(); left > 0 && in.Err() == nil; left-- {
			f.Lacking = append(f.Lacking, cluster.ShardID(in.Uvarint()))
		}
	case Write, Score, Read, Recall:
		f.Flags, f.Definitions, f.AsOf, f.Rows = Flags(in.Byte()), uint32(in.Uvarint()), in.Varint(), in.Bytes()
		if f.Flags&hasWindows != 0 {
			f.Flags, f.Windows = f.Flags&^hasWindows, readWindows(in)
		}
		if f.Flags&hasStampClock != 0 {
			f.Flags, f.StampClock = f.Flags&^hasStampClock, f.AsOf+in.Varint()
		}
		if f.Flags&hasUnreached != 0 {
			f.Flags, f.Unreached = f.Flags&^hasUnreached, Seats(in.Byte())&AllSeats
		}
	default:
		in.Fail()
	}
}
