package control

import (
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/peerpb"
)

// A Report is a node's sign of life.
type Report struct {
	Node       cluster.NodeID
	MapVersion uint64 // the node's
	// NearlyFull says that it takes no writes. It can still hand its seats over.
	NearlyFull bool
	// FreeBytes is the room on its disk, or zero if it doesn't know. Release 0.6 neither sends nor relays it.
	FreeBytes int64
	// HasAddrs says that its settings give nodes' addresses. Moved has those that differ from the map's.
	HasAddrs bool
	Moved    []Address
	// ReliesOn are the nodes that are being removed, and that a resume of its shards may still wait for.
	// It names itself while it has events to hand back.
	ReliesOn []cluster.NodeID
	Shards   []Holding // those that it serves
}

// An Address is where a node's settings say that a node is.
type Address struct {
	Node cluster.NodeID
	Addr string
}

// A Holding is the condition of one replica.
type Holding struct {
	Shard     cluster.ShardID
	Condition Condition
	Bytes     int64 // on disk; likewise zero from release 0.6
}

// Append appends the report's encoding.
func (r *Report) Append(dst []byte) []byte {
	m := &peerpb.Report{Node: uint32(r.Node), MapVersion: r.MapVersion, NearlyFull: r.NearlyFull, FreeBytes: r.FreeBytes, HasAddrs: r.HasAddrs}
	for _, moved := range r.Moved {
		m.Moved = append(m.Moved, &peerpb.Address{Node: uint32(moved.Node), Addr: []byte(moved.Addr)})
	}
	for _, node := range r.ReliesOn {
		m.ReliesOn = append(m.ReliesOn, uint32(node))
	}
	for _, h := range r.Shards {
		m.Shards = append(m.Shards, &peerpb.Holding{Shard: uint32(h.Shard), Condition: uint32(h.Condition), Bytes: h.Bytes})
	}
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, m) // numbers and bytes always encode
	return dst
}

// DecodeReport decodes what Append wrote.
func DecodeReport(data []byte) (Report, error) {
	var m peerpb.Report
	err := proto.Unmarshal(data, &m)
	report := Report{Node: cluster.NodeID(m.Node), MapVersion: m.MapVersion, NearlyFull: m.NearlyFull, FreeBytes: m.FreeBytes, HasAddrs: m.HasAddrs}
	for _, moved := range m.Moved {
		report.Moved = append(report.Moved, Address{cluster.NodeID(moved.Node), string(moved.Addr)})
	}
	for _, node := range m.ReliesOn {
		report.ReliesOn = append(report.ReliesOn, cluster.NodeID(node))
	}
	for _, h := range m.Shards {
		report.Shards = append(report.Shards, Holding{cluster.ShardID(h.Shard), Condition(h.Condition), h.Bytes})
	}
	return report, err
}

// holding returns one that is Absent if the node doesn't serve a shard.
func (r *Report) holding(shard cluster.ShardID) Holding {
	for _, h := range r.Shards {
		if h.Shard == shard {
			return h
		}
	}
	return Holding{}
}
