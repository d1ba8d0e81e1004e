package delivery

import (
	"time"

	"example.com/velocity/internal/model/cluster"
)

const (
	// A round of delivery can cost every other shard a write to its log, so rounds are rarer the more shards there are.
	roundPerShard = 10 * time.Millisecond
	longestRound  = 2 * time.Second
)

// ConfirmationWait is how long a frame is given to be confirmed, which saves forwarding it. It is longer in a large cluster,
// where frames come seldom, and a busy leader reads its many callers unevenly.
func ConfirmationWait(m *cluster.Map) time.Duration {
	if m.Large() {
		return 500 * time.Millisecond
	}
	return 250 * time.Millisecond
}

// betweenRounds is the time between a large cluster's rounds.
func betweenRounds(m *cluster.Map) time.Duration {
	return min(max(time.Duration(len(m.Shards))*roundPerShard, ConfirmationWait(m)), longestRound)
}
