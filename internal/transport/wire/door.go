package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
)

// A door is a node that joins the thin frames of many coordinators into one, for one of its shards. See package node/door.

// ThinRows is the most rows in a frame that gains by going through a door.
const ThinRows = 16

// Targets are the nodes that a frame is for. Zeroes follow them.
type Targets [cluster.MaxSeats + 1]cluster.NodeID

// List returns them without the zeroes.
func (t *Targets) List() []cluster.NodeID {
	if end := slices.Index(t[:], 0); end >= 0 {
		return t[:end]
	}
	return t[:]
}

// PassageItem starts a Passage in a request. It is no frame's Kind.
const PassageItem byte = 16

// A Passage stands before a frame in a request, and asks the node to be that frame's door.
type Passage struct {
	Targets Targets
	// Patience is how long the door may keep replies that don't answer the whole frame.
	Patience time.Duration
}

// Append appends: PassageItem | count (1) and ids of the targets | patience in µs.
func (p *Passage) Append(dst []byte) []byte {
	targets := p.Targets.List()
	dst = append(dst, PassageItem, byte(len(targets)))
	for _, id := range targets {
		dst = binary.AppendUvarint(dst, uint64(id))
	}
	return binary.AppendUvarint(dst, uint64(p.Patience.Microseconds()))
}

// Read reads a Passage if one comes next in a request, and reports whether it did.
func (p *Passage) Read(in *codec.Reader) bool {
	if ahead := *in; ahead.Byte() != PassageItem {
		return false
	}
	in.Byte()
	*p = Passage{}
	count := int(in.Byte())
	if count > len(p.Targets) {
		in.Fail()
		return true
	}
	for i := range count {
		p.Targets[i] = cluster.NodeID(in.Uvarint())
	}
	p.Patience = time.Duration(min(in.Uvarint(), uint64(LongestTimeout.Microseconds()))) * time.Microsecond
	return true
}

// Joins reports whether the rows of two frames mean the same in one frame. Only their Alone flags may differ.
func (f *Frame) Joins(other *Frame) bool {
	return f.Kind == other.Kind && f.Shard == other.Shard && f.Flags|Alone == other.Flags|Alone &&
		f.Definitions == other.Definitions && f.AsOf/feature.Second == other.AsOf/feature.Second
}

// BeginPassedBack starts a door's message about one of a coordinator's frames. Replies follow, each by AppendPassedBack.
// Without any, the door has turned the frame away, and no replica has seen it.
func BeginPassedBack(dst []byte, number uint64) []byte {
	return binary.AppendUvarint(append(dst, PassedBackMessage), number)
}

// AppendPassedBack appends: the replica's node | the size (4) of its reply | that reply's message.
func AppendPassedBack(dst []byte, from cluster.NodeID, reply *Reply) []byte {
	const sizeBytes = 4
	dst = append(binary.AppendUvarint(dst, uint64(from)), make([]byte, sizeBytes)...)
	start := len(dst)
	dst = reply.Append(dst)
	binary.LittleEndian.PutUint32(dst[start-sizeBytes:], uint32(len(dst)-start))
	return dst
}

// ReadPassedBack is the inverse of AppendPassedBack.
func ReadPassedBack(in *codec.Reader, reply *Reply) (from cluster.NodeID) {
	from = cluster.NodeID(in.Uvarint())
	if message := in.Take(int(in.Uint32())); len(message) == 0 || message[0] != ReplyMessage || reply.Decode(message[1:]) != nil {
		in.Fail()
	}
	return from
}

// Cut reads figures and their numbers. It returns all that follows the row's place, for AppendCut.
func (f *Figures) Cut(in *codec.Reader, defs *feature.Set) []byte {
	start := *in
	f.Read(in)
	group := defs.Group(f.Slot)
	if group == nil {
		in.Fail()
		return nil
	}
	for i := 0; i < len(group.Features) && !f.Gone; i++ {
		in.Varint()
	}
	start.Uvarint()
	return start.Take(max(start.Len()-in.Len(), 0))
}

// AppendCut appends figures under another row's place.
func AppendCut(dst []byte, row int, cut []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(row)), cut...)
}

// A DoorState tells a coordinator whether a node wants a shard's thin frames at its door. A link begins with every door shut.
type DoorState struct {
	Shard cluster.ShardID
	Open  bool
}

// Append appends the message.
func (s DoorState) Append(dst []byte) []byte {
	return codec.AppendBool(binary.AppendUvarint(append(dst, DoorStateMessage), uint64(s.Shard)), s.Open)
}

// ReadDoorState reads what follows DoorStateMessage.
func ReadDoorState(in *codec.Reader) DoorState {
	return DoorState{cluster.ShardID(in.Uvarint()), in.Bool()}
}

// ConfirmationWait is how long replicas give a frame to be confirmed, which saves forwarding it. It is longer in a large cluster,
// where frames come seldom, and a busy leader reads its many callers unevenly.
func ConfirmationWait(m *cluster.Map) time.Duration {
	if m.Large() {
		return 500 * time.Millisecond
	}
	return 250 * time.Millisecond
}
