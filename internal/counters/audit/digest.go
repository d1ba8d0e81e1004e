package audit

import (
	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/event"
)

// Digest sums up every bucket of the exact runs that is in its window, without reading the log.
// Replicas at one position get the same, however their runs are divided. It blocks.
func Digest(snapshot *counters.Snapshot, asOf int64) (sum uint64, err error) {
	if asOf < snapshot.Horizon {
		return 0, ErrExpired
	}
	err = newScope(snapshot, asOf, OpenBucketsToo, shown).eachStored(everything, func(key event.Hash, b *record.Bucket) {
		sum += digestOf(placeOf(key, b.Feature, b.Start), figureOf(b))
	})
	return sum, err
}

func digestOf(at place, f figure) uint64 {
	return at.hash().Plus(event.Hash{Hi: f.low}).Combine(event.Hash{Hi: f.high}).Combine(event.Hash{}).Hi
}
