package audit

import (
	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// Digest sums up every bucket of the exact runs that is in its window, without reading the log.
// Replicas at one position get the same, however their runs are divided. It blocks.
func Digest(snapshot *counters.Snapshot, asOf int64) (uint64, error) {
	if asOf < snapshot.Horizon {
		return 0, ErrExpired
	}
	var stored checksums
	err := newScope(snapshot, asOf, OpenBucketsToo, shown).eachStored(everything, func(key event.Hash, b *record.Bucket) {
		stored.add(placeOf(key, b.Feature, b.Start), figureOf(b))
	})
	return stored.digest(), err
}
