package node

import (
	"encoding/binary"
	"sync"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/message"
)

// A peer's frame is its map version, then items, each behind a four-byte size. An item starts with its kind.
const (
	shardItem         byte = iota + 1 // a shard, and a message for its replica
	takenItem                         // the token of an offer
	mapItem                           // a cluster map
	reportItem                        // a node's report to the control shard's leader
	relayedItem                       // nothing; a report was passed on
	changeRequestItem                 // whether it was passed on, and a shard's request to the control shard's leader
	callItem                          // nothing, or as a changeRequestItem; see calls.go
	answerItem                        // nothing, or as an observedItem
	askTombstonesItem                 // a place
	tombstonesItem                    // a cluster.Difference
	progressItem                      // how far the sender's logs are; see observers.go
	observedItem                      // how far the receiver's have been
	remindersItem                     // what all the sender's logs know of the receiver's
	uptimeItem                        // see uptime.go
	passedOnItem                      // how far the logs of a shard's former nodes have been
	judgedItem                        // those words again, if they need no more heed
	forkItem                          // nothing; the sender has heard of a fork that its map has yet to flag
	tellAgainItem                     // nothing; the sender observes the receiver, and has had no progress since it started
)

func (n *Node) remindersFor(to cluster.NodeID) item {
	reminders := n.folder.RemindersFor(to)
	return func(dst []byte) []byte { return membership.AppendReminders(append(dst, remindersItem), reminders) }
}

func (n shardHost) Send(to cluster.NodeID, id cluster.ShardID, m message.Message) {
	if membership.NeedsReminders(m) {
		n.outbox.startWith(to, n.remindersFor)
		n.tellUptime(to) // before it serves
	}
	n.outbox.send(to, func(dst []byte) []byte { return m.Append(binary.AppendUvarint(append(dst, shardItem), uint64(id))) })
	if m, reusable := m.(message.Releaser); reusable {
		n.outbox.releaseWith(to, m.Release)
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
func (n *Node) Receive(from cluster.NodeID, frame []byte) {
	mapVersion, steps := n.decodeFrame(from, frame)
	n.config.Host.After(0, func() {
		if mapVersion < n.Map().Version {
			n.shareMap(from)
		}
		n.noteSender(from, mapVersion)
		for _, step := range steps {
			if step.isMap || !n.awaitsMap() {
				step.run()
			}
		}
		if mapVersion >= n.Map().Version && from != n.config.ID {
			n.askForTombstones(from)
		}
	})
}

// ReceiveMaps is Receive for a peer that this node can't place until it has its map. It reports whether the frame had any.
func (n *Node) ReceiveMaps(frame []byte) (found bool) {
	_, steps := n.decodeFrame(0, frame)
	for _, step := range steps {
		if step.isMap {
			found = true
			n.config.Host.After(0, step.take)
		}
	}
	return found
}

// A step is what the loop must do about an item.
type step struct {
	take  func()
	heed  func() // unless nil, it takes the frame's reminders, which may have had to wait for a map in that frame
	isMap bool
}

func (s step) run() {
	if s.heed != nil && !s.isMap {
		s.heed()
	}
	s.take()
}

func (n *Node) decodeFrame(from cluster.NodeID, frame []byte) (mapVersion uint64, steps []step) {
	r := codec.NewReader(frame)
	mapVersion = r.Uvarint()
	var heed func()
	for r.Len() > 0 {
		item := codec.NewReader(r.Take(int(r.Uint32())))
		kind := item.Byte()
		take, err := n.decodeItem(from, mapVersion, kind, item)
		if err != nil {
			n.config.Log.Warn("dropping a frame from a peer", "node", from, "error", err)
			break
		}
		if kind == remindersItem {
			heed = sync.OnceFunc(take)
		} else {
			steps = append(steps, step{take, heed, kind == mapItem || kind == tombstonesItem})
		}
	}
	return mapVersion, steps
}

func (n *Node) decodeItem(from cluster.NodeID, mapVersion uint64, kind byte, item codec.Reader) (take func(), err error) {
	switch kind {
	case shardItem:
		id := cluster.ShardID(item.Uvarint())
		m, err := replica.DecodeMessage(item.Rest())
		return func() { n.receiveMessage(from, id, m) }, err
	case remindersItem:
		reminders := membership.ReadReminders(&item)
		return func() { n.folder.Heed(reminders) }, item.Err()
	case takenItem:
		token := item.Uvarint()
		return func() { n.offers.taken(from, token, mapVersion) }, item.Err()
	case mapItem:
		m, err := cluster.DecodeMap(item.Rest())
		return func() { n.receiveMap(from, m) }, err
	case forkItem:
		return func() { n.forks.hear() }, nil
	case askTombstonesItem:
		after := event.ReadPlace(&item)
		return func() {
			if mapVersion <= n.Map().Version {
				n.sendTombstones(from, after)
			}
		}, item.Err()
	case tombstonesItem:
		d, err := cluster.DecodeDifference(item.Rest())
		return func() { n.takeTombstones(d) }, err
	case reportItem:
		report, err := control.DecodeReport(item.Rest())
		return func() { n.controlAgent.receiveReport(from, report) }, err
	case relayedItem:
		return n.controlAgent.reportRelayed, nil
	case uptimeItem:
		return n.decodeUptime(item.Rest())
	case callItem:
		return func() { n.calls.receiveCall(from, mapVersion) }, nil
	case answerItem:
		return func() { n.calls.receiveAnswer(from) }, nil
	case progressItem, observedItem, passedOnItem, judgedItem:
		return n.decodeWords(kind, from, item.Rest())
	case tellAgainItem:
		return func() { n.teller.TellAgain(from) }, nil
	case changeRequestItem:
		return n.controlAgent.decodeChangeRequest(item)
	}
	item.Fail()
	return nil, item.Err()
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
