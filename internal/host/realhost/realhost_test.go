package realhost

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/host"
)

func TestJobsStartInOrderAndFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, begin := newJobQueue(2), time.Now()
		started := make([]time.Duration, 5)
		var jobs sync.WaitGroup
		for i := range started {
			jobs.Add(1)
			q.add(func() {
				defer jobs.Done()
				started[i] = time.Since(begin) / time.Millisecond
				time.Sleep(100 * time.Millisecond)
			})
		}
		jobs.Wait()
		if !slices.Equal(started, []time.Duration{0, 0, 100, 100, 200}) {
			t.Errorf("the jobs started after %d ms", started)
		}
	})
}

func TestLongJobsMakeRoomUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots, jobs = 1, 10
		q, release := newJobQueue(slots), make(chan struct{})
		var started atomic.Int32
		for range jobs {
			q.add(func() {
				started.Add(1)
				<-release
			})
		}
		time.Sleep(time.Hour)
		if started.Load() != slots+longJobs {
			t.Errorf("%d endless jobs are running", started.Load())
		}
		close(release)
		synctest.Wait()
		if started.Load() != jobs || q.running != 0 || len(q.longSlots) != 0 {
			t.Errorf("%d jobs ran, and %d and %d slots are still taken", started.Load(), q.running, len(q.longSlots))
		}
	})
}

// stepsBeforeRead counts the steps that a busy job takes, on the only core, between a request's arrival and its being read.
func stepsBeforeRead(tb testing.TB, step func()) int {
	reader, writer, err := os.Pipe()
	if err != nil {
		tb.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var read atomic.Bool
	go func() {
		_, _ = reader.Read(make([]byte, 1))
		read.Store(true)
	}()
	time.Sleep(time.Millisecond) // lets the reader park
	if _, err := writer.Write([]byte{1}); err != nil {
		tb.Fatal(err)
	}
	steps := 0
	for ; !read.Load(); steps++ {
		step()
	}
	return steps
}

func TestPaceLetsRequestsIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	h := New()
	steps := make([]int, 21)
	for i := range steps {
		steps[i] = stepsBeforeRead(t, func() { h.Pace(host.Batch) })
	}
	slices.Sort(steps)
	if steps[len(steps)/2] > 2 {
		t.Errorf("requests waited for %v steps", steps)
	}
}

// BenchmarkYield reports how long a request waits behind a job that yields in each of two ways.
func BenchmarkYield(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, yield := range map[string]func(){"gosched": runtime.Gosched, "giveWay": giveWay} {
		b.Run(name, func(b *testing.B) {
			var waited time.Duration
			for b.Loop() {
				stepsBeforeRead(b, func() {
					start := time.Now()
					yield()
					waited += time.Since(start)
				})
			}
			b.ReportMetric(float64(waited.Microseconds())/float64(b.N), "µs-waited/op")
		})
	}
}
