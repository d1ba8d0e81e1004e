package wire

import (
	"bytes"
	"encoding/binary"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/request/answer"
)

// A node's frame starts with one of these kinds.
//
// A MapFrame goes on with a cluster map in JSON. A ReplyFrame goes on with sections, one for each shard:
//
//	section: shard | seat (1) | seats (1) | incarnation | each seat's newest known incarnation | applied | age | size (4) | answers
//	answer:  call number (4) | flags (1) | refusal (1) | size (4) | for each family, a snapshot (size (4) and bytes)
const (
	ReplyFrame byte = iota + 1
	MapFrame
)

// A Refusal says why a replica didn't store an event, or gave no snapshots.
type Refusal uint8

// The refusals.
const (
	NotRefused Refusal = iota
	NotServing         // the node has no replica of the shard that has caught up
	NoMajority
	Overloaded
	DiskFailure
	ClockSkew
	UnknownDefinitions  // the shard's log hasn't reached the call's definitions
	TooHot              // the key's lists are past their cap, so ask again to settle
	OutdatedDefinitions // the shard no longer takes calls under the call's definitions
)

// Reason returns what a caller is told.
func (r Refusal) Reason() answer.Reason {
	switch r {
	case NotServing, UnknownDefinitions, OutdatedDefinitions:
		return answer.CatchingUp
	case NoMajority:
		return answer.NoMajority
	case Overloaded:
		return answer.Overloaded
	case DiskFailure:
		return answer.DiskFailure
	case ClockSkew:
		return answer.ClockSkew
	default:
		return answer.Timeout
	}
}

// A Standing is a replica's place in its shard when it took a section's snapshots.
type Standing struct {
	Shard       cluster.ShardID
	Seat, Seats uint8 // Seats is zero if the replica isn't serving
	Incarnation uint32
	Known       [cluster.MaxSeats]uint32
	Applied     uint64
	// Age says that the replica holds every event acknowledged longer ago than this. Zero is unknown.
	Age time.Duration
}

// Agrees reports whether two replicas may answer together: they hold different seats, and neither knows the other to be replaced.
func (s *Standing) Agrees(other *Standing) bool {
	return s.Seat != other.Seat && s.Known[other.Seat] <= other.Incarnation && other.Known[s.Seat] <= s.Incarnation
}

// AnswerFlags describe an answer.
type AnswerFlags uint8

const (
	// Stored says that the event is on the replica's disk.
	Stored AnswerFlags = 1 << iota
	// Declined says that the replica was asked to store the event, and didn't.
	Declined
	// Snapshots says that a snapshot follows for each family.
	Snapshots
	// Settled says that the snapshots are of the log alone.
	Settled
	// sharedLists marks what is no answer, but the lists that the snapshots of the answers after it refer to.
	sharedLists
)

// An Answer is a replica's reply to one part.
type Answer struct {
	Number    uint32
	Flags     AnswerFlags
	Refusal   Refusal
	Snapshots []byte
	Shared    []byte // the lists that its section's snapshots share; a copy, which may be kept
}

const sizeBytes = 4

// A Mark is the place of a size that isn't known yet.
type Mark int

// Begin appends room for a size.
func Begin(dst []byte) ([]byte, Mark) { return append(dst, 0, 0, 0, 0), Mark(len(dst) + sizeBytes) }

// End fills in the size of all that was appended since the mark.
func (m Mark) End(dst []byte) {
	binary.LittleEndian.PutUint32(dst[m-sizeBytes:], uint32(len(dst)-int(m)))
}

// BeginSection appends a section's head. Answers follow.
func BeginSection(dst []byte, s *Standing) ([]byte, Mark) {
	dst = append(binary.AppendUvarint(dst, uint64(s.Shard)), s.Seat, s.Seats)
	dst = binary.AppendUvarint(dst, uint64(s.Incarnation))
	for _, known := range s.Known[:s.Seats] {
		dst = binary.AppendUvarint(dst, uint64(known))
	}
	age := (s.Age + time.Millisecond - 1).Milliseconds() // rounded up
	return Begin(binary.AppendUvarint(binary.AppendUvarint(dst, s.Applied), uint64(age)))
}

// BeginAnswer appends an answer's head. Snapshots follow, each between Begin and End.
func BeginAnswer(dst []byte, number uint32, flags AnswerFlags, refusal Refusal) ([]byte, Mark) {
	return Begin(append(binary.LittleEndian.AppendUint32(dst, number), byte(flags), byte(refusal)))
}

// InsertShared puts the lists that a section's snapshots share, if any, before its answers. The section must be open.
func InsertShared(dst []byte, section Mark, lists []byte) []byte {
	if len(lists) == 0 {
		return dst
	}
	answers := len(dst)
	dst, mark := BeginAnswer(dst, 0, sharedLists, NotRefused)
	dst = append(dst, lists...)
	mark.End(dst)
	dst = append(dst, dst[section:answers]...)
	return append(dst[:section], dst[answers:]...)
}

// ReadSized reads what was appended between Begin and End.
func ReadSized(r *codec.Reader) []byte { return r.Take(int(r.Uint32())) }

// EachAnswer decodes a reply frame after its kind. It reuses the Standing that it passes to visit.
func EachAnswer(sections []byte, standing *Standing, visit func(Answer)) error {
	r := codec.NewReader(sections)
	for r.Len() > 0 {
		*standing = Standing{Shard: cluster.ShardID(r.Uvarint()), Seat: r.Byte(), Seats: r.Byte(), Incarnation: uint32(r.Uvarint())}
		if standing.Seat >= cluster.MaxSeats || standing.Seats > cluster.MaxSeats {
			return codec.ErrMalformed
		}
		for seat := range standing.Seats {
			standing.Known[seat] = uint32(r.Uvarint())
		}
		standing.Applied, standing.Age = r.Uvarint(), time.Duration(r.Uvarint())*time.Millisecond
		var shared []byte
		for answers := codec.NewReader(ReadSized(&r)); answers.Len() > 0; {
			a := Answer{answers.Uint32(), AnswerFlags(answers.Byte()), Refusal(answers.Byte()), ReadSized(&answers), shared}
			if err := answers.Err(); err != nil {
				return err
			}
			if a.Flags == sharedLists {
				shared = bytes.Clone(a.Snapshots)
			} else {
				visit(a)
			}
		}
	}
	return r.Err()
}
