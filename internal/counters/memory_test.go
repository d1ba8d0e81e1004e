package counters_test

import (
	"path/filepath"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestByDefaultNoValueHoldsAnIDTwice(t *testing.T) {
	const now = start + feature.Day - 1 // when the window reaches furthest back
	for _, age := range []int64{25 * feature.Hour, 20 * feature.Day, 31*feature.Day - 1} {
		s := newStory(t, func(r *replica) { r.now = now })
		s.record(auth{id: 1, device: 1, time: now - age})
		s.recompute()
		s.restart()
		s.want(s.record(auth{id: 1, device: 1, time: now + feature.Minute}), longSlot, countBit, 1)
		s.everywhere(longSlot, countBit, 1)
	}
}

func TestTheReplyToTheOldestLiveCopyHoldsItsIDOnce(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start + feature.Minute})
	s.want(s.record(auth{id: 1, device: 1, time: start - feature.Day}), shortSlot, countBit, 1)
}

func TestAGapLongerThanAFeaturesIDMemoryStartsANewEventOnlyThere(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start - 2*feature.Day, amount: 3}, auth{id: 1, device: 1, time: start, amount: 5})
	s.everywhere(longSlot, countBit, 1)
	s.everywhere(longSlot, sumBit, 5)
}

func TestTheRunsOfAnEarlierReleaseAreCountedAgain(t *testing.T) {
	s := newStory(t, rememberingADay)
	s.record(auth{id: 1, device: 1, time: start - 25*feature.Hour}, auth{id: 1, device: 1, time: start})
	s.everywhere(longSlot, countBit, 2)
	s.cutPower()
	path := filepath.Join(runsDir, "manifest")
	manifest := must.Get(vfs.ReadChecked(s.disk, path))
	manifest[0] = 3
	must.Succeed(t, vfs.WriteAtomic(s.disk, path, manifest))
	s.remember(feature.DefaultIDMemory)
	must.Succeed(t, s.boot())
	s.everywhere(longSlot, countBit, 1)
}
