package counters_test

import (
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// resetByDeclines leaves one group, by device.
func resetByDeclines(r *replica) {
	reset := &feature.Reset{Events: []string{"auth"}, Where: []feature.Filter{{Field: "outcome", Values: []string{"declined"}}}}
	features := []*feature.Feature{{Name: "count"}, {Name: "sum", Kind: feature.Sum, Of: "amount"}, {Name: "before", ExcludeCurrent: true}}
	for _, f := range features {
		f.Events, f.By, f.Window, f.Bucket, f.ResetOn = []string{"auth"}, []string{"device"}, 7*feature.Day, feature.Minute, reset
	}
	r.versions = []*feature.Set{must.Get(feature.New(r.defs().Fields, features, r.idMemory))}
}

// Both the key's record and that of its last step are long enough to be in pages.
func TestAResetAmongABusyKeysEventsIsExactAtOnce(t *testing.T) {
	t.Parallel()
	s, random := newStory(t, resetByDeclines), rand.New(rand.NewPCG(1, 1))
	copies := weekOf(random, 1, 6000)
	for i := range copies[:3000] {
		copies[i].time = start - 1 - random.Int64N(15*feature.Second)
	}
	s.load(copies)
	for i, age := range []int64{8 * feature.Day, 5 * feature.Day, feature.Hour, 14_000, 7_001, 7_000, 1} {
		s.record(auth{id: -i, device: 1, time: start - age, amount: 5, declined: true})
		s.record(copies[i])
		if s.recompute(); i%2 == 0 {
			s.restart()
		}
		s.readDevice(1)
	}
	s.record(auth{id: -6, device: 1, time: start - 9_000, declined: true}) // an earlier copy of the last reset
}

func TestAResetThatIsMovedEarlierUncoversTheOneBeforeItOnAColdKey(t *testing.T) {
	s := newStory(t, resetByDeclines)
	s.record(auth{id: 1, device: 1, time: start - feature.Hour + 1, declined: true})
	s.record(auth{id: 2, device: 1, time: start - feature.Hour + 2, amount: 7})
	s.record(auth{id: 3, device: 1, time: start - feature.Minute, declined: true})
	s.recompute()
	s.restart()
	s.want(s.record(auth{id: 3, device: 1, time: start - 2*feature.Hour, declined: true}), 0, 2, 7)
}

func TestAResetFromBeforeTheWindowClearsItselfAndNoOther(t *testing.T) {
	s := newStory(t, resetByDeclines)
	s.record(auth{id: 1, device: 1, time: start - feature.Hour, amount: 7})
	reset := auth{id: 2, device: 1, time: start - 8*feature.Day, amount: 100, declined: true}
	s.want(s.record(reset), 0, 2, 7)
	s.want(s.record(reset), 0, 2, 7)
	s.want(s.record(auth{id: 2, device: 1, time: reset.time, amount: 100}), 0, 2, 7)
	s.want(s.record(auth{id: 3, device: 1, time: reset.time - 1, amount: 20}), 0, 2, 27)
}
