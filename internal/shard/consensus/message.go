package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A Message passes between members. It is encoded and decoded without the lock.
type Message struct{ decoded *raftpb.Message }

// Append appends the message's encoding.
func (m Message) Append(dst []byte) []byte {
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, m.decoded) // Raft's messages have no field that can be invalid
	return dst
}

// Decode is the inverse of Append.
func Decode(data []byte) (Message, error) {
	m := new(raftpb.Message)
	if err := proto.Unmarshal(data, m); err != nil {
		return Message{}, err
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return Message{m}, nil
	default:
		return Message{}, fmt.Errorf("unexpected Raft message %s", m.GetType())
	}
}
