package wire

import (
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
//	section: shard | seat (1) | seats (1) | leads (1) | incarnation | each seat's newest known incarnation | applied | age | size (4) | answers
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
	Leads       bool  // it orders the shard's log, as far as it knows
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
	// pieces marks what is no answer, but the section's news of hot keys.
	pieces
)

// An Answer is a replica's reply to one part.
type Answer struct {
	Number    uint32
	Flags     AnswerFlags
	Refusal   Refusal
	Snapshots []byte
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
	dst = codec.AppendBool(dst, s.Leads)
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

// BeginPieces appends the head of a section's news of hot keys, which follows its answers.
func BeginPieces(dst []byte) ([]byte, Mark) { return BeginAnswer(dst, 0, pieces, NotRefused) }

// ReadSized reads what was appended between Begin and End.
func ReadSized(r *codec.Reader) []byte { return r.Take(int(r.Uint32())) }

// A Section is one replica's answers.
type Section struct {
	Standing
	Answers []Answer
	Pieces  []byte // see snapshot.Piece
}

// A Reply is a decoded reply frame. Decode reuses its slices, and its snapshots point into the frame.
type Reply struct {
	Sections []Section
	Answers  []Answer // of all sections
}

// Decode decodes a reply frame after its kind.
func (p *Reply) Decode(sections []byte) error {
	p.Sections, p.Answers = p.Sections[:0], p.Answers[:0]
	r := codec.NewReader(sections)
	for r.Len() > 0 {
		p.Sections = append(p.Sections, Section{})
		s, first := &p.Sections[len(p.Sections)-1], len(p.Answers)
		s.read(&r)
		if !p.readAnswers(s, ReadSized(&r)) {
			r.Fail()
		}
		s.Answers = p.Answers[first:]
	}
	return r.Err()
}

func (s *Standing) read(r *codec.Reader) {
	s.Shard, s.Seat, s.Seats = cluster.ShardID(r.Uvarint()), r.Byte(), r.Byte()
	s.Leads, s.Incarnation = r.Byte() != 0, uint32(r.Uvarint())
	if s.Seat >= cluster.MaxSeats || s.Seats > cluster.MaxSeats {
		r.Fail()
		return
	}
	for seat := range s.Seats {
		s.Known[seat] = uint32(r.Uvarint())
	}
	s.Applied, s.Age = r.Uvarint(), time.Duration(r.Uvarint())*time.Millisecond
}

func (p *Reply) readAnswers(s *Section, data []byte) (sound bool) {
	const head = 6 + sizeBytes
	for len(data) >= head {
		size := binary.LittleEndian.Uint32(data[head-sizeBytes:])
		if uint64(size) > uint64(len(data)-head) {
			return false
		}
		end := head + int(size)
		if AnswerFlags(data[4]) == pieces {
			s.Pieces = data[head:end:end]
		} else {
			p.Answers = append(p.Answers, Answer{})
			a := &p.Answers[len(p.Answers)-1]
			a.Number, a.Flags, a.Refusal = binary.LittleEndian.Uint32(data), AnswerFlags(data[4]), Refusal(data[5])
			a.Snapshots = data[head:end:end]
		}
		data = data[end:]
	}
	return len(data) == 0
}
