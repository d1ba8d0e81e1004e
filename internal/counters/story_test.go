package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A story is a simulated replica whose every step waits for its end.
type story struct {
	*replica
	t       testing.TB
	sim     *simhost.Scheduler
	process *simhost.Host
	disk    *simfs.FS
}

func newStory(t testing.TB, settings ...func(*replica)) *story {
	s := &story{replica: newReplica(t.Fatalf), t: t, sim: simhost.New(1), disk: simfs.New(1)}
	for _, set := range settings {
		set(s.replica)
	}
	must.Succeed(t, s.boot())
	return s
}

func withoutOracle(r *replica) { r.unchecked = true }

func rememberingADay(r *replica) { r.remember(feature.Day) }

// streamAtOnce brings the stream level with the log.
func (s *story) streamAtOnce() {
	s.t.Helper()
	s.sync()
	s.RecomputeEvery = 3 * time.Second
	s.await("the stream", func() bool { return s.Stats().Stream == s.applied() })
	s.RecomputeEvery = time.Hour
}

func (s *story) boot() error { return s.bootOn(s.disk) }

func (s *story) bootOn(files vfs.FS) error {
	s.process = s.sim.NewHost()
	s.process.SetWorkers(2)
	return s.open(s.process, files)
}

func (s *story) cutPower() {
	s.process.Kill()
	s.disk.Crash()
}

func (s *story) restart() {
	s.t.Helper()
	s.cutPower()
	must.Succeed(s.t, s.boot())
}

func (s *story) await(what string, done func() bool) {
	s.t.Helper()
	if !s.sim.RunUntil(done, time.Minute) {
		s.t.Fatalf("%s never came: %+v", what, s.Stats())
	}
}

func (s *story) answer(x *reply) *reply {
	s.t.Helper()
	s.await("a reply", x.command.Complete)
	return x
}

// score counts some copies, and leaves them unlogged.
func (s *story) score(copies ...auth) *reply {
	s.t.Helper()
	return s.answer(s.count(s.frameOf(copies), inline.ScoredValues, s.now))
}

// record counts and logs some copies.
func (s *story) record(copies ...auth) *reply {
	s.t.Helper()
	x := s.score(copies...)
	s.apply(s.unlogged[len(s.unlogged)-1])
	return x
}

func (s *story) readDevice(device int) *reply {
	s.t.Helper()
	return s.answer(s.read(s.frameOf([]auth{{device: device}}), inline.KeyValues, s.now))
}

func (s *story) recompute() {
	s.t.Helper()
	s.sync()
	done := false
	s.Recompute(func(snapshot *counters.Snapshot, err error) {
		must.Succeed(s.t, err)
		snapshot.Release()
		done = true
	})
	s.await("the recompute", func() bool { return done })
}

// want checks a feature of a reply's first row.
func (s *story) want(x *reply, slot uint8, bit int, number int64) {
	s.t.Helper()
	if v := x.got[place{0, slot}]; v.numbers[bit] != number || (v.Erasing|v.Unsure|v.Overflow|v.Empty)>>bit&1 != 0 {
		s.t.Fatalf("feature %d of slot %d: got %+v, want %d", bit, slot, v, number)
	}
}
