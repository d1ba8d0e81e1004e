package delivery

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

const (
	// A round of delivery can cost every other shard a write to its log, so rounds are rarer the more shards there are.
	roundPerShard = 10 * time.Millisecond
	longestRound  = 2 * time.Second
)

// betweenRounds is the time between a large cluster's rounds.
func betweenRounds(m *cluster.Map) time.Duration {
	return min(max(time.Duration(len(m.Shards))*roundPerShard, wire.ConfirmationWait(m)), longestRound)
}
