package files

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
)

type setClock struct {
	host.Host
	now time.Duration
}

func (c *setClock) Now() time.Duration { return c.now }

// A longJob always has another step.
type longJob struct {
	Claim
	step, joinsAt, endsAt, had time.Duration
	release                    func()
}

// tick reports whether the job has the lease.
func (j *longJob) tick(clock *setClock, lease *Lease) bool {
	if j.release != nil && clock.now >= j.endsAt {
		j.release()
		j.release = nil
	}
	if j.release == nil && clock.now >= j.joinsAt {
		j.release, _ = lease.Take(clock, &j.Claim)
		j.endsAt = clock.now + j.step
	}
	return j.release != nil
}

func TestLongJobsShareTheLeaseWhateverTheirStepsTake(t *testing.T) {
	const tick, longestStep, allJoinBy, end = 50 * time.Millisecond, 20 * time.Second, 10 * time.Minute, 20 * time.Minute
	for seed := range uint64(30) {
		random, clock, lease := rand.New(rand.NewPCG(seed, 0)), new(setClock), new(Lease)
		jobs := make([]longJob, 2+random.IntN(4))
		for i := range jobs {
			jobs[i].step = []time.Duration{tick, time.Second, longestStep}[random.IntN(3)]
			jobs[i].joinsAt = time.Duration(random.Int64N(int64(allJoinBy)))
		}
		for ; clock.now < end; clock.now += tick {
			for i := range jobs {
				if jobs[i].tick(clock, lease) && clock.now >= allJoinBy {
					jobs[i].had += tick
				}
			}
		}
		share := (end - allJoinBy) / time.Duration(len(jobs))
		for _, j := range jobs {
			if (j.had - share).Abs() > 2*longestStep {
				t.Errorf("seed %d: a job with steps of %v had the lease for %v, and its share is %v", seed, j.step, j.had, share)
			}
		}
	}
}

func TestAJobThatStopsAskingKeepsNobodyWaiting(t *testing.T) {
	clock, lease := new(setClock), new(Lease)
	var steady, gone Claim
	release, _ := lease.Take(clock, &steady)
	clock.now += time.Minute
	lease.Take(clock, &gone)
	release()
	if _, ok := lease.Take(clock, &steady); ok {
		t.Fatal("a job took the lease again before one that was waiting")
	}
	clock.now += 2 * claimLasts
	if _, ok := lease.Take(clock, &steady); !ok {
		t.Error("the lease is kept for a job that no longer asks")
	}
}
