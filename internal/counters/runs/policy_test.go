package runs

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/needs"
)

// A season plays the real policy against a model of a large shard's traffic and disk, with runs that are only sizes.
type season struct {
	eventsPerSecond, bytesPerSecond int64 // outside bursts; what a merge or a lap gets through
	fullBase                        int64 // from this size on, as much expires as is added
	memory                          int64
	calm                            bool // it has no bursts

	policy   Policy
	folder   Folder
	second   int64
	set      Set
	merges   []Set
	left     []int64 // of each merge
	lapLeft  int64
	lapBytes int64

	mostRuns, mostLater, runSeconds, longestDebt, laps, largestSlice, added, written int64
}

const (
	secondsPerRun, secondsPerDay = 10, 24 * 3600
	burstSeconds, burstRate      = 30 * 60, 500_000
	// A burst's debt is paid once no more than usualRuns are left.
	usualRuns, secondsToPay = 32, 6 * 3600
	bytesPerEvent           = 120
)

func (s *season) run(info Info, size int64) *Run {
	return &Run{info, &contents{folder: &s.folder, size: size}}
}

// tick adds a run. A burst leaves merges and laps a quarter of their speed.
func (s *season) tick(random *rand.Rand) {
	rate, work := s.eventsPerSecond, s.bytesPerSecond*secondsPerRun
	if s.second%secondsPerDay < burstSeconds && !s.calm {
		rate, work = burstRate, work/4
	}
	size := rate * secondsPerRun * bytesPerEvent * (75 + random.Int64N(50)) / 100
	s.set = append(s.set, s.run(Info{After: s.set.Through(), Through: s.set.Through() + 1, Exact: true, Made: s.second * feature.Second}, size))
	s.added += size
	s.merge(work)
	s.lap(work)
	s.second += secondsPerRun
}

func (s *season) merge(work int64) {
	for work > 0 {
		if some := s.policy.NextMerge(s.set, s.merges, 0); some != nil {
			s.merges, s.left = append(s.merges, some), append(s.left, some.Sizes().Disk)
			continue
		}
		spent := slices.Min(append(s.left, work))
		work -= spent
		for i, some := range slices.Backward(s.merges) {
			s.left[i] -= spent
			if s.left[i] == 0 {
				merged := s.run(Info{After: some[0].After, Through: some.Through(), Exact: true, Made: some[0].Made}, some.Sizes().Disk*4/5)
				s.written += merged.size
				if merged.Through > s.set.Lapped() {
					s.set = s.set.With(Set{merged})
				}
				s.merges, s.left = slices.Delete(s.merges, i, i+1), slices.Delete(s.left, i, i+1)
			}
		}
	}
}

// lap publishes all the slices at the end, which changes nothing for the policy.
func (s *season) lap(work int64) {
	if s.policy.LapsDue(s.set, s.second*feature.Second) > 0 {
		s.set = s.set.BeginLap(s.set.Through(), s.policy)
		s.lapLeft, s.lapBytes = s.set.Sizes().Disk, s.set.Sizes().Disk
	}
	s.lapLeft -= work
	if through, _, count := s.set.Lap(); through != 0 && s.lapLeft <= 0 {
		all := s.run(Info{Through: through}, min(s.lapBytes, s.fullBase))
		s.set = append(Set{s.folder.newBase(layer{through: through, count: 1, slices: Set{all}}, layer{})}, s.set.after(through)...)
		s.laps, s.written, s.largestSlice = s.laps+1, s.written+all.size, max(s.largestSlice, s.lapBytes/int64(count))
	}
}

func (s *season) play(days int64) {
	s.policy = Policy{Retention: 62 * feature.Day, Memory: cmp.Or(s.memory, 128<<30)}
	random, inDebt := rand.New(rand.NewPCG(1, 1)), false
	for s.second < days*secondsPerDay {
		s.tick(random)
		runs, sinceBurst := int64(len(s.set)), s.second%secondsPerDay-burstSeconds
		s.mostRuns, s.runSeconds = max(s.mostRuns, runs), s.runSeconds+runs*secondsPerRun
		inDebt = runs > usualRuns && (inDebt || sinceBurst <= 0)
		if inDebt {
			s.longestDebt = max(s.longestDebt, sinceBurst)
		}
		if sinceBurst > secondsToPay {
			s.mostLater = max(s.mostLater, runs)
		}
	}
}

// A key asks at most one filter for each run.
func TestRunsStayFewThroughAHundredDaysWithADailyBurst(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	const days = 100
	for _, s := range []*season{
		{eventsPerSecond: 55_000, bytesPerSecond: 100 << 20, fullBase: 300 << 30},
		{eventsPerSecond: 55_000, bytesPerSecond: 30 << 20, fullBase: 300 << 30},
		{eventsPerSecond: 165_000, bytesPerSecond: 100 << 20, fullBase: 800 << 30},
	} {
		s.play(days)
		t.Logf("%d events/s, merging %d MiB/s: %.1f laps a day, and each byte is written %.1f times more",
			s.eventsPerSecond, s.bytesPerSecond>>20, float64(s.laps)/days, float64(s.written)/float64(s.added))
		t.Logf("%d runs on average, %d at most, and %d from six hours after a burst; its debt takes %d minutes",
			s.runSeconds/s.second, s.mostRuns, s.mostLater, s.longestDebt/60)
		if s.mostRuns > 2*usualRuns+burstSeconds/secondsPerRun || s.mostLater > 2*usualRuns || s.longestDebt > secondsToPay {
			t.Error("that is too many")
		}
		if s.largestSlice > mostPerSlice {
			t.Errorf("a slice takes %d bytes", s.largestSlice)
		}
	}
}

// Where the base fits in memory, a byte of the stream's is written by its first merge and by laps, and by nothing else.
func TestAmpleMemorySparesTheSecondLevelOfMerges(t *testing.T) {
	t.Parallel()
	for memory, most := range map[int64]float64{32 << 30: 1.5, 3 << 30: 2.5} {
		s := &season{eventsPerSecond: 165_000, bytesPerSecond: 100 << 20, fullBase: 11 << 30, memory: memory, calm: true}
		s.play(1)
		times := float64(s.written) / float64(s.added)
		t.Logf("%d GiB: %d laps, each byte is written %.2f times more; %d runs on average, and %d at most", memory>>30, s.laps, times, s.runSeconds/s.second, s.mostRuns)
		if times > most || s.mostRuns > usualRuns*3/2 {
			t.Error("that is too many")
		}
	}
}

func TestALapIsLateOnceItFallsBehindTheRunsThatFollowIt(t *testing.T) {
	s := &season{policy: Policy{Retention: 62 * feature.Day, Memory: 4 << 30}}
	const size = 1 << 30 // at which a lap is due
	first := s.run(Info{Through: 1, Exact: true}, size)
	set := Set{first}.BeginLap(1, s.policy)
	_, _, count := set.Lap()
	for written := range count {
		for share, late := range map[float64]bool{0.6: false, 0.7: true} {
			since := s.run(Info{After: 1, Through: 2, Exact: true}, int64(share*size*float64(written+1)/float64(count)))
			if s.policy.LapIsLate(append(slices.Clip(set), since), 0) != late {
				t.Errorf("after %d of %d slices, with %d bytes since, it should be late: %v", written, count, since.size, late)
			}
		}
		set = set.WithSlice(set, s.run(Info{Through: 1}, 1))
	}
}
