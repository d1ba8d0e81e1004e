package node

import (
	"encoding/binary"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/message"
)

// A Parcel is what [Config.Send] is given for a peer.
type Parcel = peer.Parcel

func (n *Node) openMail() {
	n.mail = peer.NewMail(n.config.Host, n.Map, n.sendParcel)
	n.mail.Handle(peer.ShardItem, n.decodeMessage)
	n.mail.Handle(peer.RemindersItem, n.decodeReminders)
}

func (n *Node) remindersFor(to cluster.NodeID) peer.Item {
	reminders := n.folder.RemindersFor(to)
	return func(dst []byte) []byte { return membership.AppendReminders(append(dst, peer.RemindersItem), reminders) }
}

func (n shardHost) Send(to cluster.NodeID, id cluster.ShardID, m message.Message) {
	if membership.NeedsReminders(m) {
		n.mail.StartWith(to, n.remindersFor)
		n.uptime.Tell(to) // before it serves
	}
	n.mail.Send(to, func(dst []byte) []byte {
		return m.Append(binary.AppendUvarint(append(dst, peer.ShardItem), uint64(id)))
	})
	if m, reusable := m.(message.Releaser); reusable {
		n.mail.ReleaseWith(to, m.Release)
	}
}

func (n *Node) sendParcel(to cluster.NodeID, parcel Parcel) {
	if to != n.config.ID {
		n.config.Send(to, parcel)
		return
	}
	n.config.Host.Go(host.Urgent, func() { parcel.Encode(nil, func(frame []byte) { n.Receive(to, frame) }) })
}

// Receive decodes a peer's frame on the calling thread, and posts its items to the loop. It doesn't keep the frame.
func (n *Node) Receive(from cluster.NodeID, encoded []byte) {
	frame := n.decode(from, encoded)
	n.config.Host.After(0, func() { n.maps.TakeFrame(frame) })
}

// ReceiveMaps is Receive for a peer that this node can't place until it has its map. It reports whether the frame had any.
func (n *Node) ReceiveMaps(encoded []byte) (found bool) {
	takes := n.decode(0, encoded).Maps()
	for _, take := range takes {
		n.config.Host.After(0, take)
	}
	return len(takes) > 0
}

func (n *Node) decode(from cluster.NodeID, encoded []byte) peer.Frame {
	frame, err := n.mail.Decode(from, encoded)
	if err != nil {
		n.config.Log.Warn("dropping a frame from a peer", "node", from, "error", err)
	}
	return frame
}

func (n *Node) decodeMessage(from peer.Sender, item codec.Reader) (take func(), _ error) {
	id := cluster.ShardID(item.Uvarint())
	m, err := replica.DecodeMessage(item.Rest())
	return func() { n.receiveMessage(from.ID, id, m) }, err
}

func (n *Node) decodeReminders(_ peer.Sender, item codec.Reader) (take func(), _ error) {
	reminders := membership.ReadReminders(&item)
	return func() { n.folder.Heed(reminders) }, item.Err()
}

func (n *Node) receiveMessage(from cluster.NodeID, id cluster.ShardID, m message.Message) {
	if r := n.Replica(id); r != nil {
		r.Receive(from, m)
	} else if membership.AsksForReplica(m) {
		n.addAwaitedReplica(id)
	}
}

// A prompt frame is a shard, and a message for its replica's request path.
func (n shardHost) SendPrompt(to cluster.NodeID, id cluster.ShardID, message []byte) {
	n.prompt = append(binary.AppendUvarint(n.prompt[:0], uint64(id)), message...)
	n.config.SendPrompt(to, n.prompt)
}

// ReceivePrompt takes a frame of a peer's SendPrompt, and doesn't keep it.
func (n *Node) ReceivePrompt(from cluster.NodeID, frame []byte) {
	in := codec.NewReader(frame)
	if id := cluster.ShardID(in.Uvarint()); id == cluster.Control {
		n.doors.receive(from, &in)
	} else if r := n.Replica(id); r != nil {
		r.Path().ReceivePrompt(from, in.Rest())
	}
}
