package node

import (
	"encoding/binary"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/node/door"
)

// Doors and replicas talk in prompt frames. Those name the control shard, which has no request path, and then one of these kinds.
const (
	doorRequest byte = iota + 1
	doorReply
)

// doors has the node's own door, and a session for each peer's door that sends frames here.
type doors struct {
	*door.Door
	node     *Node
	sessions map[cluster.NodeID]*Session
	message  []byte // scratch
}

func (d *doors) open(n *Node) {
	d.node, d.sessions = n, map[cluster.NodeID]*Session{}
	d.Door = door.New(door.Config{
		Self: n.config.ID, Host: n.config.Host, Map: n.Map, Mode: n.config.Doors, Gap: n.config.DoorGap, Send: d.send,
	})
}

func (d *doors) tick() { d.Tick(d.node.servesInMajority) }

func (d *doors) begin(kind byte) []byte {
	return append(binary.AppendUvarint(d.message[:0], uint64(cluster.Control)), kind)
}

func (d *doors) send(to cluster.NodeID, request *door.Request) {
	if to == d.node.config.ID {
		own := *request
		own.Senders = 0 // their sessions have counted them
		d.serve(to, &own)
		return
	}
	d.message = request.Append(d.begin(doorRequest))
	d.node.config.SendPrompt(to, d.message)
}

func (d *doors) receive(from cluster.NodeID, in *codec.Reader) {
	switch in.Byte() {
	case doorRequest:
		request := door.ReadRequest(in)
		d.serve(from, &request)
	case doorReply:
		d.Receive(from, in.Rest())
	}
}

func (d *doors) serve(from cluster.NodeID, request *door.Request) {
	s := d.sessions[from]
	if s == nil {
		s = d.node.NewSession(func(message []byte) { d.reply(from, message) })
		d.sessions[from] = s
	}
	if err := s.handleDoors(request); err != nil {
		d.node.config.Log.Warn("dropping a frame from a door", "node", from, "error", err)
	}
}

func (d *doors) reply(to cluster.NodeID, message []byte) {
	if to == d.node.config.ID {
		d.Receive(to, message)
		return
	}
	d.message = append(d.begin(doorReply), message...)
	d.node.config.SendPrompt(to, d.message)
}
