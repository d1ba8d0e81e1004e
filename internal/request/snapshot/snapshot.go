// Package snapshot is one replica's account of one key, and the merge that makes an exact answer from a quorum of them.
//
// A snapshot is laid out as below. A part in brackets is there only when its flag is set.
//
//	version and flags (1) | depth (uvarint) | included (1) | present (1) | a total for each feature
//	[correction (uvarint)] | [pending (length and entries)] | [recent entries, to the end]
//
// An entry is a fact with its time relative to as_of, and then its Present mask.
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

	version     = 1 << 5
	versionMask = 7 << 5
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
}

// Reset empties the snapshot, and keeps the memory of its lists.
func (s *Snapshot) Reset(settled bool) {
	s.Settled, s.Duplicate, s.Base, s.Included, s.Present = settled, false, tally.Totals{}, 0, 0
	s.Correction, s.Pending, s.Recent, s.Depth = 0, s.Pending[:0], s.Recent[:0], 0
}

// AppendEntry adds a copy to a Pending or Recent list. present has the distinct features whose Base holds its member.
func AppendEntry(list []byte, family *feature.Family, asOf int64, fact *feature.Fact, present uint8) []byte {
	return append(tally.AppendFact(list, family, fact, asOf), present)
}

func readEntry(r *codec.Reader, family *feature.Family, asOf int64, fact *feature.Fact) (present uint8) {
	tally.ReadFact(r, family, fact, asOf)
	return r.Byte() & fact.Counts
}

// Append encodes the snapshot.
func (s *Snapshot) Append(dst []byte, family *feature.Family) []byte {
	flags := version | flag(s.Settled, flagSettled) | flag(s.Duplicate, flagDuplicate) |
		flag(s.Correction != 0, flagCorrection) | flag(len(s.Pending) > 0, flagPending)
	dst = append(binary.AppendUvarint(append(dst, flags), s.Depth), s.Included, s.Present)
	for i := range family.Features {
		dst = s.Base[i].Append(dst)
	}
	if s.Correction != 0 {
		dst = binary.AppendUvarint(dst, s.Correction)
	}
	if len(s.Pending) > 0 {
		dst = codec.AppendBytes(dst, s.Pending)
	}
	return append(dst, s.Recent...)
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Decode points s at data, which it doesn't copy.
func (s *Snapshot) Decode(data []byte, family *feature.Family) error {
	r := codec.NewReader(data)
	flags := r.Byte()
	if flags&versionMask != version {
		r.Fail()
	}
	s.Settled, s.Duplicate = flags&flagSettled != 0, flags&flagDuplicate != 0
	s.Depth, s.Included, s.Present = r.Uvarint(), r.Byte(), r.Byte()
	for i := range family.Features {
		s.Base[i] = tally.ReadTotal(&r)
	}
	s.Correction, s.Pending = 0, nil
	if flags&flagCorrection != 0 {
		s.Correction = r.Uvarint()
	}
	if flags&flagPending != 0 {
		s.Pending = r.Bytes()
	}
	s.Recent = r.Rest()
	return r.Err()
}
