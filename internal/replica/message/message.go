// Package message numbers what the replicas of a shard can say to each other. Each part of a replica has its own messages.
package message

import (
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/raft"
)

// A Message passes between the replicas of a shard. Any may be lost, so each is repeated until it has its effect.
type Message interface {
	// Append appends the message's kind and fields.
	Append(dst []byte) []byte
}

// A Releaser is a message whose memory can be reused. Release is called once nothing will encode it again, or never.
type Releaser interface {
	Message
	Release()
}

// A message's first byte is its kind.
const (
	RaftKind byte = iota + 1
	BeatKind
	PushKind
	ProposalKind
	OfferKind
	RebaseKind
	DivergedKind
	BallotKind
	GrantKind
	RolloutKind
	DigestKind
	DeliveredKind
	CopyingKind
	SearchedKind
	VoucherKind
)

// Append appends a message's kind and some varints.
func Append(dst []byte, kind byte, values ...uint64) []byte {
	return codec.AppendUvarints(append(dst, kind), values...)
}

// ReadTerm reads a Raft term, and fails the reader if that is out of range.
func ReadTerm(r *codec.Reader) uint64 {
	term := r.Uvarint()
	if term > raft.MaxTerm {
		r.Fail()
	}
	return term
}

// Raft carries a message of the Raft group.
type Raft struct{ raft.Message }

// Append implements Message.
func (m Raft) Append(dst []byte) []byte { return m.Message.Append(append(dst, RaftKind)) }

// A Proposal is an entry that a follower asks the leader to append.
type Proposal []byte

// Append implements Message.
func (m Proposal) Append(dst []byte) []byte { return append(append(dst, ProposalKind), m...) }
