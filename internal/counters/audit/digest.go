package audit

import (
	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Digest sums up every bucket of the exact runs that is in its window, those of members too, without reading the log.
// Replicas at one position get the same, however their runs are divided. It blocks.
func Digest(snapshot *counters.Snapshot, asOf int64) (uint64, error) {
	if asOf < snapshot.Horizon {
		return 0, ErrExpired
	}
	var stored storedSums
	err := stored.addAll(newScope(snapshot, asOf, OpenBucketsToo, shown), func(*record.Bucket) {})
	return stored.digest(), err
}

// memberSums has a checksum of each distinct feature's members, by slot and bit. Their records don't name their keys.
type memberSums [feature.MaxGroups][feature.GroupSize]figure

func (m *memberSums) add(at place, events figure) {
	m[at.slot][at.bit] = m[at.slot][at.bit].plus(events.times(at.weight()))
}

// storedSums are the checksums of the exact runs.
type storedSums struct {
	keys    checksums
	members memberSums
}

// addAll also visits the keys' buckets.
func (s *storedSums) addAll(in *scope, visit func(*record.Bucket)) error {
	err := in.eachStored(runs.Members, everything, func(member event.Hash, b *record.Bucket) {
		s.members.add(placeOf(member, b.Feature, b.Start), figureOf(b))
	})
	if err != nil {
		return err
	}
	return in.eachStored(runs.Keys, everything, func(key event.Hash, b *record.Bucket) {
		s.keys.add(placeOf(key, b.Feature, b.Start), figureOf(b))
		visit(b)
	})
}

func (s *storedSums) digest() uint64 {
	var total figure
	for _, sum := range s.keys {
		total = total.plus(sum)
	}
	for slot := range s.members {
		for _, sum := range s.members[slot] {
			total = total.plus(sum)
		}
	}
	return total.low + total.high*spread
}
