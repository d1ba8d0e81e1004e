package counters_test

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestARecomputeLeavesAnExtremeAValueToSpareForAnExcludedEvent(t *testing.T) {
	s := newStory(t, func(r *replica) {
		f := &feature.Feature{Name: "max", Kind: feature.Max, Of: "amount", ExcludeCurrent: true}
		f.Events, f.By, f.Window, f.Bucket = []string{"auth"}, []string{"device"}, 30*feature.Day, feature.Day
		r.versions = []*feature.Set{must.Get(feature.New(r.defs().Fields, []*feature.Feature{f}, r.idMemory))}
	})
	for id := 1; id <= 4; id++ {
		s.record(auth{id: id, device: 1, time: start, amount: 100 * int64(id)})
	}
	s.recompute()
	s.record(auth{id: 3, device: 1, time: start, amount: 30})
	s.record(auth{id: 4, device: 1, time: start, amount: 40})
	s.recompute()
	s.want(s.record(auth{id: 2, device: 1, time: start, amount: 200}), 0, 0, 100)
}
