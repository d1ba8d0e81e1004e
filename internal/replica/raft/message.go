package raft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// MaxTerm is the highest term that a message may carry, so that no term ever wraps round.
const MaxTerm = 1 << 62

// The most entries that joinAppends puts in one message, and the most bytes of them, which a link must carry in one frame.
const (
	mostJoined      = 128
	mostJoinedBytes = 4 << 20
)

// A Message passes between members. Any thread may encode or decode it.
type Message struct {
	decoded *raftpb.Message
	sending *sending // nil unless it takes entries away
}

// Release says that nothing will encode the message again, so that its entries' memory may be reused.
func (m Message) Release() {
	if m.sending != nil {
		m.sending.released.Store(true)
	}
}

// Append appends the message's encoding.
func (m Message) Append(dst []byte) []byte {
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, m.decoded) // Raft's messages have no field that can be invalid
	return dst
}

// Decode is the inverse of Append.
func Decode(data []byte) (Message, error) {
	m := new(raftpb.Message)
	if err := unmarshal(data, m); err != nil {
		return Message{}, err
	}
	if m.GetTerm() > MaxTerm {
		return Message{}, fmt.Errorf("term %d is out of range", m.GetTerm())
	}
	for i, e := range m.GetEntries() {
		if e.GetIndex() != m.GetIndex()+1+uint64(i) {
			return Message{}, fmt.Errorf("entry %d is out of place after entry %d", e.GetIndex(), m.GetIndex())
		}
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return Message{decoded: m}, nil
	default:
		return Message{}, fmt.Errorf("unexpected Raft message %s", m.GetType())
	}
}

// joinAppends makes one message of those that continue each other, so that a follower writes them in one sync.
func joinAppends(messages []*raftpb.Message) []*raftpb.Message {
	joined := messages[:0]
	for _, m := range messages {
		if previous := lastTo(joined, m.GetTo()); continues(previous, m) {
			previous.Entries, previous.Commit = slices.Concat(previous.GetEntries(), m.GetEntries()), m.Commit
		} else {
			joined = append(joined, m)
		}
	}
	return joined
}

func lastTo(messages []*raftpb.Message, to uint64) *raftpb.Message {
	for _, m := range slices.Backward(messages) {
		if m.GetTo() == to {
			return m
		}
	}
	return nil
}

func continues(previous, m *raftpb.Message) bool {
	entries := len(previous.GetEntries())
	return previous.GetType() == raftpb.MsgApp && m.GetType() == raftpb.MsgApp && previous.GetTerm() == m.GetTerm() &&
		previous.GetIndex()+uint64(entries) == m.GetIndex() && entries+len(m.GetEntries()) <= mostJoined &&
		dataBytes(previous)+dataBytes(m) <= mostJoinedBytes
}

func dataBytes(m *raftpb.Message) (size int) {
	for _, e := range m.GetEntries() {
		size += len(e.GetData())
	}
	return size
}

// Reach returns, for a message that brings entries, an index that its sender's log has.
func (m Message) Reach() (index uint64, isAppend bool) {
	return max(m.decoded.GetIndex(), m.decoded.GetCommit()), m.decoded.GetType() == raftpb.MsgApp
}

// joinAcknowledgements leaves out those that the last one repeats. One write answers a hundred appends, and the leader
// would tell every member of each step that its commit takes.
func joinAcknowledgements(responses []*raftpb.Message) []*raftpb.Message {
	acknowledges := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }
	for _, last := range slices.Backward(responses) {
		if acknowledges(last) {
			return slices.DeleteFunc(responses, func(m *raftpb.Message) bool {
				sameLeader := m.GetTo() == last.GetTo() && m.GetTerm() == last.GetTerm()
				return m != last && acknowledges(m) && sameLeader && m.GetIndex() <= last.GetIndex()
			})
		}
	}
	return responses
}
