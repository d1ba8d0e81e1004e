// Package snapshot is one replica's account of one key, and the merge that makes an exact answer from a quorum of them.
//
// A snapshot is laid out as below. A part in brackets is there only when its flag is set.
//
//	version and flags (1) | depth (uvarint) | included (1) | present (1) | a total for each feature
//	[correction (uvarint)] | [pending (length and entries)] | [recent entries, to the end]
//
// An entry is a fact with its time relative to ListBase, and then its Present mask. A hot key's lists are sent once for
// all the snapshots of a section, each of which then ends in the lists' offset (uvarint) among those that are shared.
package snapshot

import (
	"cmp"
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
	flagShared

	version     = 2 << 5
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
	// SharedAt is 0, or one more than the offset of shared lists. Their Pending has the scored copy too.
	SharedAt int
}

// Reset empties the snapshot, and keeps the memory of its lists.
func (s *Snapshot) Reset(settled bool) {
	s.Settled, s.Duplicate, s.Base, s.Included, s.Present = settled, false, tally.Totals{}, 0, 0
	s.Correction, s.Pending, s.Recent, s.Depth, s.SharedAt = 0, s.Pending[:0], s.Recent[:0], 0, 0
}

// ListBase returns what the times in lists are relative to. It is the same for requests that come close together.
func ListBase(asOf int64) int64 { return asOf &^ 1023 }

// Share appends the snapshot's lists to those of its section, and makes it refer to them.
func (s *Snapshot) Share(shared []byte) []byte {
	s.SharedAt = len(shared) + 1
	return codec.AppendBytes(codec.AppendBytes(shared, s.Pending), s.Recent)
}

// AppendEntry adds a copy to a Pending or Recent list. present has the distinct features whose Base holds its member.
func AppendEntry(list []byte, family *feature.Family, asOf int64, fact *feature.Fact, present uint8) []byte {
	return append(tally.AppendFact(list, family, fact, ListBase(asOf)), present)
}

func readEntry(r *codec.Reader, family *feature.Family, base int64, fact *feature.Fact) (present uint8) {
	tally.ReadFact(r, family, fact, base)
	return r.Byte() & fact.Counts
}

// Append encodes the snapshot.
func (s *Snapshot) Append(dst []byte, family *feature.Family) []byte {
	flags := version | flag(s.Settled, flagSettled) | flag(s.Duplicate, flagDuplicate) |
		flag(s.Correction != 0, flagCorrection) | flag(len(s.Pending) > 0 &&
		s.SharedAt == 0, flagPending) | flag(s.SharedAt != 0, flagShared)
	dst = append(binary.AppendUvarint(append(dst, flags), s.Depth), s.Included, s.Present)
	for i := range family.Features {
		dst = s.Base[i].Append(dst)
	}
	if s.Correction != 0 {
		dst = binary.AppendUvarint(dst, s.Correction)
	}
	if s.SharedAt != 0 {
		return binary.AppendUvarint(dst, uint64(s.SharedAt-1))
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

// Decode points s at a reply's bytes, which it doesn't copy.
func (s *Snapshot) Decode(reply *Reply, family *feature.Family) error {
	r := codec.NewReader(reply.Data)
	flags := r.Byte()
	if flags&versionMask != version {
		r.Fail()
	}
	s.Settled, s.Duplicate = flags&flagSettled != 0, flags&flagDuplicate != 0
	s.Depth, s.Included, s.Present = r.Uvarint(), r.Byte(), r.Byte()
	for i := range family.Features {
		s.Base[i] = tally.ReadTotal(&r)
	}
	s.Correction, s.Pending, s.SharedAt = 0, nil, 0
	if flags&flagCorrection != 0 {
		s.Correction = r.Uvarint()
	}
	if flags&flagShared != 0 {
		offset := min(r.Uvarint(), uint64(len(reply.Shared)))
		lists := codec.NewReader(reply.Shared[offset:])
		s.SharedAt, s.Pending, s.Recent = int(offset)+1, lists.Bytes(), lists.Bytes()
		return cmp.Or(r.Err(), lists.Err())
	}
	if flags&flagPending != 0 {
		s.Pending = r.Bytes()
	}
	s.Recent = r.Rest()
	return r.Err()
}
