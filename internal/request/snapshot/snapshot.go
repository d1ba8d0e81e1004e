// Package snapshot is one replica's account of one key, and the merge that makes an exact answer from a quorum of them.
//
// A snapshot is laid out as below. A part in brackets is there only when its flag is set.
//
//	version and flags (1) | depth (uvarint) | [included (1) | present (1) | a total for each feature]
//	[correction (uvarint)] | [pending (length and entries)] | [recent entries, to the end]
//
// An entry is a fact with its time relative to ListBase, and then a mask. A hot key's snapshot has only a place on a tape:
//
//	version and flags (1) | included (1) | present (1) | tape (8) | length (uvarint)
package snapshot

import (
	"encoding/binary"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

const (
	flagSettled = 1 << iota
	flagDuplicate
	flagCorrection
	flagPending
	flagTaped
	flagBase

	version     = 3 << 6
	versionMask = 3 << 6
)

// A Snapshot describes a key at the replica's applied log index.
type Snapshot struct {
	Settled   bool         // the replica applied all it had pending, so there are no lists
	Duplicate bool         // the key has another copy of the scored event
	Base      tally.Totals // the windows over the applied log
	Included  uint8        // the features whose Base counts the scored event
	Present   uint8        // the distinct features whose Base holds the scored event's member

	// Correction names the last change of winner that a recompute made to a distinct feature of the key.
	// Replicas recompute at different times, and only those that agree on it agree on who is a member.
	Correction uint64

	// Pending lists copies that are held but not applied, other than the scored one. Each counts only on the
	// features that it would add to.
	Pending []byte
	// Recent lists the copies in the last Depth applied log entries.
	Recent []byte
	Depth  uint64

	// Tape, unless it is zero, stands for Base and the lists. Its first TapeLength bytes have all that the replica holds.
	Tape       TapeID
	TapeLength int
}

// Reset empties the snapshot, and keeps the memory of its lists.
func (s *Snapshot) Reset(settled bool) {
	s.Settled, s.Duplicate, s.Base, s.Included, s.Present = settled, false, tally.Totals{}, 0, 0
	s.Correction, s.Pending, s.Recent, s.Depth, s.Tape = 0, s.Pending[:0], s.Recent[:0], 0, 0
}

// ListBase returns what the times in lists are relative to: the start of the period that one tape serves.
func ListBase(asOf int64) int64 { return asOf - asOf%TapePeriod.Milliseconds() }

// AppendEntry adds a copy to a list. For a pending copy, present has the distinct features whose Base holds its member.
// For a recent one, it has the features whose Base counts it.
func AppendEntry(list []byte, family *feature.Family, asOf int64, fact *feature.Fact, present uint8) []byte {
	return append(tally.AppendFact(list, family, fact, ListBase(asOf)), present)
}

func readEntry(r *codec.Reader, family *feature.Family, base int64, fact *feature.Fact) (present uint8) {
	tally.ReadFact(r, family, fact, base)
	return r.Byte() & fact.Counts
}

// Append encodes the snapshot.
func (s *Snapshot) Append(dst []byte, family *feature.Family) []byte {
	flags := version | flag(s.Settled, flagSettled) | flag(s.Duplicate, flagDuplicate)
	if s.Tape != 0 {
		dst = binary.LittleEndian.AppendUint64(append(dst, flags|flagTaped, s.Included, s.Present), uint64(s.Tape))
		return binary.AppendUvarint(dst, uint64(s.TapeLength))
	}
	flags |= flag(s.hasBase(family), flagBase) | flag(s.Correction != 0, flagCorrection) | flag(len(s.Pending) > 0, flagPending)
	dst = binary.AppendUvarint(append(dst, flags), s.Depth)
	if flags&flagBase != 0 {
		dst = append(dst, s.Included, s.Present)
		for i := range family.Features {
			dst = s.Base[i].Append(dst)
		}
	}
	if s.Correction != 0 {
		dst = binary.AppendUvarint(dst, s.Correction)
	}
	if len(s.Pending) > 0 {
		dst = codec.AppendBytes(dst, s.Pending)
	}
	return append(dst, s.Recent...)
}

func (s *Snapshot) hasBase(family *feature.Family) bool {
	bits := int64(s.Included | s.Present)
	for _, total := range s.Base[:len(family.Features)] {
		bits |= total.Lo | total.Hi
	}
	return bits != 0
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Decode points s at some bytes, which it doesn't copy.
func (s *Snapshot) Decode(data []byte, family *feature.Family) error {
	r := codec.NewReader(data)
	flags := r.Byte()
	if flags&versionMask != version {
		r.Fail()
	}
	*s = Snapshot{}
	s.Settled, s.Duplicate = flags&flagSettled != 0, flags&flagDuplicate != 0
	if flags&flagTaped != 0 {
		s.Included, s.Present, s.Tape, s.TapeLength = r.Byte(), r.Byte(), TapeID(r.Uint64()), int(r.Uvarint())
		return r.Err()
	}
	s.Depth = r.Uvarint()
	if flags&flagBase != 0 {
		s.Included, s.Present = r.Byte(), r.Byte()
		for i := range family.Features {
			s.Base[i] = tally.ReadTotal(&r)
		}
	}
	if flags&flagCorrection != 0 {
		s.Correction = r.Uvarint()
	}
	if flags&flagPending != 0 {
		s.Pending = r.Bytes()
	}
	s.Recent = r.Rest()
	return r.Err()
}

func isTaped(data []byte) bool { return len(data) > 0 && data[0]&flagTaped != 0 }
