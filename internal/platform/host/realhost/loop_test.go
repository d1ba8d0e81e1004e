package realhost

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
)

func startLoop(tb testing.TB, cores int) *Loop {
	l, err := newLoop(cores)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(l.Close)
	return l
}

func TestPostsOfEachThreadRunInOrderOnOneThread(t *testing.T) {
	const threads, posts = 4, 20_000
	l := startLoop(t, 6)
	var next [threads]int // unguarded, like total
	total, done := 0, make(chan struct{})
	for from := range threads {
		go func() {
			for i := range posts {
				l.After(0, func() {
					if next[from] != i {
						t.Errorf("post %d ran in place of %d", i, next[from])
					}
					next[from]++
					if total++; total == threads*posts {
						close(done)
					}
				})
			}
		}()
	}
	<-done
}

func TestTimersRunInOrderAndNeverEarly(t *testing.T) {
	l, done := startLoop(t, 1), make(chan struct{})
	l.After(never, func() { t.Error("an endless timer ran") })
	l.After(time.Hour, func() { t.Error("a distant timer ran") })
	var again func(left int)
	again = func(left int) {
		if left == 0 {
			close(done)
			return
		}
		delay := time.Duration(left) * 10 * time.Microsecond
		due, firstRan := l.Now()+delay, false
		l.After(delay/2, func() { firstRan = true })
		l.After(delay, func() {
			if l.Now() < due || !firstRan {
				t.Errorf("it ran at %v for %v, and the earlier one has run: %v", l.Now(), due, firstRan)
			}
			again(left - 1)
		})
	}
	l.After(0, func() { again(50) })
	<-done
}

func TestARoundRunsPostsThenEachTaskOnceThenTheLastTasks(t *testing.T) {
	l, done := startLoop(t, 1), make(chan struct{})
	var order []string
	last := l.NewLastTask(func() {
		order = append(order, "last")
		close(done)
	})
	task := l.NewTask(host.OnLoop, func() { order = append(order, "task") })
	l.After(0, func() {
		last.Wake()
		task.Wake()
		task.Wake()
		order = append(order, "post")
	})
	if <-done; !slices.Equal(order, []string{"post", "task", "last"}) {
		t.Errorf("they ran as %v", order)
	}
}

// A lost wake-up hangs this test. The pauses let the threads reach each depth of sleep.
func TestNoWakeUpIsLost(t *testing.T) {
	for cores, workers := range map[int]int{3: 1, 4: 2, 6: 3, 64: mostWorkers} {
		l, done := startLoop(t, cores), make(chan struct{})
		if l.Workers() != workers {
			t.Errorf("%d cores have %d workers", cores, l.Workers())
		}
		var tasks []host.Task
		var working atomic.Int32
		rounds := 0
		wakeAll := func() {
			working.Store(int32(len(tasks)))
			for _, task := range tasks {
				task.Wake()
			}
		}
		collect := l.NewTask(host.OnLoop, func() {
			switch rounds++; {
			case rounds == 1000:
				close(done)
			case rounds%100 == 0:
				l.After(time.Duration(rounds)*10*time.Microsecond, wakeAll)
			default:
				wakeAll()
			}
		})
		for i := range l.Workers() {
			tasks = append(tasks, l.NewTask(i, func() {
				if working.Add(-1) == 0 {
					collect.Wake()
				}
			}))
		}
		collect.Wake()
		runtime.GC() // must get past the sleeping threads
		<-done
	}
}

func TestWakeAllocatesNothing(t *testing.T) {
	l := startLoop(t, 6)
	for _, thread := range []int{host.OnLoop, 0} {
		ran := make(chan struct{}, 1)
		task := l.NewTask(thread, func() { ran <- struct{}{} })
		var before, after runtime.MemStats
		const wakes = 1000
		runtime.ReadMemStats(&before)
		for range wakes {
			task.Wake()
			<-ran
		}
		if runtime.ReadMemStats(&after); after.Mallocs-before.Mallocs > wakes/4 { // the runtime makes a few
			t.Errorf("%d wakes of thread %d made %d allocations", wakes, thread, after.Mallocs-before.Mallocs)
		}
	}
}

func TestLongJobsHoldUpNoOthers(t *testing.T) {
	l, release := startLoop(t, 2), make(chan struct{})
	defer close(release)
	for range longJobs {
		l.Go(host.Batch, func() { <-release })
	}
	var short sync.WaitGroup
	short.Add(1)
	l.Go(host.Batch, short.Done)
	short.Wait()
	for range 10 {
		l.Go(host.Batch, func() { <-release })
		short.Add(2)
		l.Go(host.Stream, short.Done)
		l.Go(host.Urgent, short.Done)
	}
	short.Wait()
}

func TestTasksHaveAsMuchOfARoundAsWhatCameIn(t *testing.T) {
	const intake = 20 * time.Millisecond
	l := startLoop(t, 2)
	var intakeEnded time.Duration
	turn := make(chan time.Duration)
	task := l.NewTask(host.OnLoop, func() { turn <- l.TurnEnds() - intakeEnded })
	l.After(0, func() {
		time.Sleep(intake)
		intakeEnded = l.Now()
		task.Wake()
	})
	if got := <-turn; got < intake {
		t.Errorf("they have %v", got)
	}
}
