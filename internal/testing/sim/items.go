package sim

import (
	"encoding/binary"
	"iter"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// The kinds of message between replicas, as docs/formats/frames.md numbers them.
const (
	otherItem byte = iota
	raftMessage
	beatMessage
	pushMessage
	proposalMessage
	offerMessage
	rebaseMessage
	divergedMessage
	ballotMessage
	grantMessage
	rolloutMessage
	digestMessage
	deliveredMessage
	copyingMessage
)

// The kinds of prompt message, which have numbers of their own. Here they follow promptKinds.
const (
	promptKinds byte = 128 + iota
	noticeMessage
	queryMessage
	fetchMessage
	fetchedMessage
)

// Those of doors likewise follow doorKinds.
const (
	doorKinds byte = 192 + iota
	doorRequest
	doorReply
)

func promptKind(frame []byte) byte {
	shard, shardSize := binary.Uvarint(frame)
	if cluster.ShardID(shard) == cluster.Control {
		return doorKinds + frame[shardSize]
	}
	return promptKinds + frame[shardSize]
}

// An item is one piece of a frame between nodes.
type item struct {
	encoded []byte
	shard   cluster.ShardID
	kind    byte
	body    []byte
}

// changeRequestMessage stands for a shard's request to the control shard, which is for no replica.
const changeRequestMessage = 255

// splitFrame returns a frame's head, which makes a frame again with any of its items appended.
func splitFrame(frame []byte) (head []byte, items iter.Seq[item]) {
	const shardItem, changeRequestItem, remindersItem, sizeBytes = 1, 6, 13, 4
	_, size := binary.Uvarint(frame)
	if len(frame) > size+sizeBytes && frame[size+sizeBytes] == remindersItem {
		size += sizeBytes + int(binary.LittleEndian.Uint32(frame[size:]))
	}
	return frame[:size:size], func(yield func(item) bool) {
		for r := codec.NewReader(frame[size:]); r.Len() > 0; {
			rest := frame[len(frame)-r.Len():]
			fields := codec.NewReader(r.Take(int(r.Uint32())))
			next := item{encoded: rest[:sizeBytes+fields.Len()]}
			switch fields.Byte() {
			case changeRequestItem:
				next.kind = changeRequestMessage
			case shardItem:
				next.shard, next.kind, next.body = cluster.ShardID(fields.Uvarint()), fields.Byte(), fields.Rest()
			}
			if !yield(next) {
				return
			}
		}
	}
}
