package shard

import "example.com/velocity/internal/cluster"

// A Raft id starts with its node, which is how messages find their way. Then comes a tag that all ids of one log share,
// so that others can tell a replica that restarted from one that lost its disk. The rest is random.
const (
	nodeShift = 48
	tagShift  = 28
)

// newRaftID returns an id that no member has had, for the log of an earlier id, or for a new log if that is zero.
// A disk that is known to have lost data counts as a new one, which outlasts a reboot as the witness doesn't.
func (r *Replica) newRaftID(earlier uint64) uint64 {
	kept, shift := earlier, tagShift
	if nodeOf(earlier) != r.Self || r.knownOld {
		kept, shift = uint64(r.Self)<<nodeShift, nodeShift
	}
	return kept>>shift<<shift | r.Host.Rand()>>(64-shift) | 1
}

func nodeOf(raftID uint64) cluster.NodeID { return cluster.NodeID(raftID >> nodeShift) }

// diskOf returns what stands for all the ids of one log, and is itself no replica's.
func diskOf(raftID uint64) uint64 { return raftID >> tagShift << tagShift }

func sameDisk(raftID, other uint64) bool { return diskOf(raftID) == diskOf(other) }
