package control

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// A Report is a node's sign of life.
type Report struct {
	Node       cluster.NodeID
	MapVersion uint64 // the node's
	// NearlyFull says that it takes no writes. It can still hand its seats over.
	NearlyFull bool
	// HasAddrs says that its settings give nodes' addresses. Moved has those that differ from the map's.
	HasAddrs bool
	Moved    []Address
	// ReliesOn are the nodes that are being removed, and that a resume of its shards may still wait for.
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
}

// Append appends the report's encoding: the node, its map's version, two flags, the addresses, the nodes relied on, and then each shard and its condition.
func (r *Report) Append(dst []byte) []byte {
	dst = codec.AppendUvarints(dst, uint64(r.Node), r.MapVersion)
	dst = codec.AppendBool(codec.AppendBool(dst, r.NearlyFull), r.HasAddrs)
	dst = codec.AppendUvarints(dst, uint64(len(r.Moved)))
	for _, moved := range r.Moved {
		dst = codec.AppendBytes(codec.AppendUvarints(dst, uint64(moved.Node)), moved.Addr)
	}
	dst = codec.AppendUvarints(dst, uint64(len(r.ReliesOn)))
	for _, node := range r.ReliesOn {
		dst = codec.AppendUvarints(dst, uint64(node))
	}
	for _, h := range r.Shards {
		dst = codec.AppendUvarints(dst, uint64(h.Shard), uint64(h.Condition))
	}
	return dst
}

// DecodeReport decodes what Append wrote.
func DecodeReport(data []byte) (Report, error) {
	r := codec.NewReader(data)
	report := Report{Node: cluster.NodeID(r.Uvarint()), MapVersion: r.Uvarint(), NearlyFull: r.Bool(), HasAddrs: r.Bool()}
	for range r.Count() {
		report.Moved = append(report.Moved, Address{cluster.NodeID(r.Uvarint()), string(r.Bytes())})
	}
	for range r.Count() {
		report.ReliesOn = append(report.ReliesOn, cluster.NodeID(r.Uvarint()))
	}
	for r.Len() > 0 {
		report.Shards = append(report.Shards, Holding{cluster.ShardID(r.Uvarint()), Condition(r.Uvarint())})
	}
	return report, r.Err()
}

// Condition returns how well the node holds a shard.
func (r *Report) Condition(shard cluster.ShardID) Condition {
	for _, h := range r.Shards {
		if h.Shard == shard {
			return h.Condition
		}
	}
	return Absent
}
