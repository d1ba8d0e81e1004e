package membership

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// A node of release 0.4 takes a new number, its home, when its folder moves. It serves only once its peers have saved that
// and sent it back. Later releases have no homes of their own.

// A move is the latest home that has been saved for a peer's log.
type move struct {
	shard                  cluster.ShardID
	tag, incarnation, home uint64
}

func (s *self) savedMovesOf(node cluster.NodeID) (moves []move) {
	for _, h := range s.savedNote().heard {
		if core.NodeOf(h.id) == node && h.home != 0 {
			moves = append(moves, move{s.Shard, trust.Tag(h.id), h.incarnation, h.home})
		}
	}
	return moves
}
