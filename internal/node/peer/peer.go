// Package peer carries the messages that nodes send each other off the request path.
//
// A node has many parts, each with a few kinds of small message. To cost one write for each peer, all that a round of the loop
// has for a peer travels in one frame:
//
//	frame = the version of the sender's map | item...
//	item  = its size, in four bytes | its kind | the rest
//
// A part of the node gets a [Mail]. It sends items through the [Outbox], and tells the [Inbox] how to decode its own kinds.
// Both encoding and decoding happen off the loop, so an item may read only what never changes, and a decoder only returns
// what the loop must do.
//
// Any frame may be lost, so each part repeats what matters.
package peer

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// The kinds of item, and what follows each. Released nodes know these numbers, so new kinds go at the end.
const (
	ShardItem         byte = iota + 1 // a shard, and a message for its replica
	TakenItem                         // the token of an offer
	MapItem                           // a cluster map
	ReportItem                        // a node's report to the control shard's leader
	RelayedItem                       // nothing; a report was passed on
	ChangeRequestItem                 // whether it was passed on, and a shard's request to the control shard's leader
	CallItem                          // nothing; the sender wants an AnswerItem
	AnswerItem                        // nothing
	AskTombstonesItem                 // a place
	TombstonesItem                    // a cluster.Difference
	ProgressItem                      // how far the sender's logs are
	ObservedItem                      // how far the receiver's have been
	RemindersItem                     // what all the sender's logs know of the receiver's
	UptimeItem                        // a region.Uptime
	PassedOnItem                      // how far the logs of a shard's former nodes have been
	JudgedItem                        // those words again, if they need no more heed
	ForkItem                          // nothing; the sender has heard of a fork that its map has yet to flag
	TellAgainItem                     // nothing; the sender observes the receiver, and has had no progress since it started

	endOfKinds
)

// Mail is a node's end of its exchanges with all its peers.
type Mail struct {
	*Inbox
	*Outbox
}

// NewMail takes a function that returns the node's map, and one that has a parcel encoded and sent.
func NewMail(loop host.Loop, layout func() *cluster.Map, send func(cluster.NodeID, Parcel)) Mail {
	return Mail{new(Inbox), newOutbox(loop, layout, send)}
}
