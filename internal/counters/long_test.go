package counters_test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// inBucketsOf gives the long group a week's window.
func inBucketsOf(bucket int64) func(*replica) {
	return func(r *replica) {
		var features []*feature.Feature
		for _, f := range r.defs().Features {
			anew := &feature.Feature{Name: f.Name, Kind: f.Kind, Of: f.Of, Events: f.Events, By: f.By, Where: f.Where, Window: f.Window, Bucket: f.Bucket}
			anew.ExcludeCurrent = f.ExcludeCurrent
			if features = append(features, anew); len(features) > feature.GroupSize && len(features) <= 2*feature.GroupSize {
				anew.Window, anew.Bucket = 7*feature.Day, bucket
			}
		}
		r.versions = []*feature.Set{must.Get(feature.New(r.defs().Fields, features, r.idMemory))}
	}
}

// weekOf returns copies on one device in no order of time. Half of them have the same card.
func weekOf(random *rand.Rand, firstID, count int) (copies []auth) {
	for id := firstID; id < firstID+count; id++ {
		copies = append(copies, auth{id: id, device: 1, card: 1 + id%2*random.IntN(500), time: start - random.Int64N(7*feature.Day), amount: random.Int64N(50_000)})
	}
	return copies
}

func (s *story) load(copies []auth) {
	s.t.Helper()
	s.await("room for rows", func() bool { s.sync(); return s.TakesBulk() })
	s.apply(s.frameOf(copies))
}

func TestLongRecordsCountAsShortOnesDo(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	s, random := newStory(t, inBucketsOf(feature.Minute)), rand.New(rand.NewPCG(1, 1))
	for round := range 4 {
		s.load(weekOf(random, round*3000, 4000)) // some displace those of the round before
		s.record(auth{id: -round, device: 1, card: 1, time: s.now, amount: 7})
		s.recompute()
		if s.readDevice(1); round%2 == 0 {
			s.restart()
		}
		s.now += feature.Day
		s.readDevice(1)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad pointer
	return time.Duration(usage.Utime.Nano())
}

// It takes the process's CPU time, so it runs alone. Rewriting whole series for each row cost a hundred times as much.
func TestARowCostsAboutTheSameHoweverManyBucketsItsKeyHas(t *testing.T) {
	cost := func(bucket int64) time.Duration {
		s, random, before := newStory(t, withoutOracle, inBucketsOf(bucket)), rand.New(rand.NewPCG(1, 1)), cpuTime()
		for frame := range 100 {
			s.load(weekOf(random, frame*300, 300))
		}
		s.recompute()
		return cpuTime() - before
	}
	if coarse, fine := cost(2*feature.Hour), cost(feature.Minute); fine > 8*coarse {
		t.Errorf("the rows take %v with 84 buckets, and %v with 10,080", coarse, fine)
	} else {
		t.Log(coarse, fine)
	}
}
