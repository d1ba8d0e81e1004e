package node

import (
	"encoding/binary"
	"slices"
	"sync"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/request/wire"
)

// A peer's frame is its map version, then items, each behind a four-byte size. An item starts with its kind.
const (
	shardItem   byte = iota + 1 // a shard, and a message for its replica
	takenItem                   // the token of an offer
	mapItem                     // a cluster map
	reportItem                  // a node's report to the control shard's leader
	relayedItem                 // nothing; a report was passed on
	pleaItem                    // whether it was passed on, and a shard's plea to the control shard's leader
)

// smallItem is the size up to which items wait for each other during a tick.
const smallItem = 256

// An outbox gathers the beats of a tick, and the items that can wait for it, into one frame for each peer.
type outbox struct {
	mu     sync.Mutex
	corked bool
	held   []heldFrame
}

type heldFrame struct {
	to    cluster.NodeID
	frame []byte
}

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (n shardHost) Send(to cluster.NodeID, id cluster.ShardID, m message.Message) {
	n.sendItem(to, func(dst []byte) []byte { return m.Append(binary.AppendUvarint(append(dst, shardItem), uint64(id))) })
}

func (n *Node) sendItem(to cluster.NodeID, appendItem func([]byte) []byte) {
	n.post(to, false, appendItem)
}

// post sends an item at once, or with the next tick if it can wait.
func (n *Node) post(to cluster.NodeID, canWait bool, appendItem func([]byte) []byte) {
	buffer, _ := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	head := binary.AppendUvarint((*buffer)[:0], n.Map().Version)
	frame, size := wire.Begin(head)
	frame = appendItem(frame)
	size.End(frame)
	*buffer = frame
	if to == n.config.ID {
		own := slices.Clone(frame)
		n.config.Host.Go(host.Urgent, func() { n.Receive(to, own) })
	} else if len(frame) > smallItem || !n.outbox.hold(to, frame, len(head), canWait) {
		n.config.Send(to, frame)
	}
}

func (o *outbox) hold(to cluster.NodeID, frame []byte, headSize int, canWait bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.corked && !canWait {
		return false
	}
	if i := slices.IndexFunc(o.held, func(h heldFrame) bool { return h.to == to }); i >= 0 {
		o.held[i].frame = append(o.held[i].frame, frame[headSize:]...)
	} else {
		o.held = append(o.held, heldFrame{to, slices.Clone(frame)})
	}
	return true
}

func (n *Node) corked(f func()) {
	o := &n.outbox
	o.mu.Lock()
	o.corked = true
	o.mu.Unlock()
	f()
	o.mu.Lock()
	held := o.held
	o.corked, o.held = false, nil
	o.mu.Unlock()
	for _, h := range held {
		n.config.Send(h.to, h.frame)
	}
}

// Receive takes a peer's frame, and has finished with it on return.
func (n *Node) Receive(from cluster.NodeID, frame []byte) {
	r := codec.NewReader(frame)
	mapVersion := r.Uvarint()
	if mapVersion < n.Map().Version {
		n.shareMap(from)
	}
	n.noteSender(from, mapVersion)
	for r.Len() > 0 {
		if err := n.receiveItem(from, codec.NewReader(wire.ReadSized(&r))); err != nil {
			n.config.Log.Warn("dropping a frame from a peer", "node", from, "error", err)
			return
		}
	}
}

// ReceivePrompt takes a frame of a peer's SendPrompt on the loop, and has finished with it on return.
func (n *Node) ReceivePrompt(_ cluster.NodeID, _ []byte) { n.prompts++ }

// PromptFrames counts the calls of ReceivePrompt.
func (n *Node) PromptFrames() uint64 { return n.prompts }

func (n *Node) receiveItem(from cluster.NodeID, item codec.Reader) error {
	switch item.Byte() {
	case shardItem:
		id := cluster.ShardID(item.Uvarint())
		m, err := replica.DecodeMessage(item.Rest())
		if err != nil {
			return err
		}
		if replica := n.Replica(id); replica != nil {
			replica.Receive(from, m)
		} else if membership.Summons(m) {
			n.answerSummons(id)
		}
	case takenItem:
		n.offerTaken(from, item.Uvarint())
	case mapItem:
		n.adoptMap(item.Rest())
	case reportItem:
		return n.receiveReport(from, item.Rest())
	case relayedItem:
		n.reportRelayed()
	case pleaItem:
		return n.receivePlea(item.Bool(), item.Rest())
	default:
		item.Fail()
	}
	return item.Err()
}
