package realhost

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}

func compute(d time.Duration) {
	for now, end := time.Duration(0), threadTime()+d; now < end; {
		now = threadTime()
	}
}

// Both sides count only the CPU time that they get, so other load slows them alike.
func TestABatchJobGetsOnBesideABusyThread(t *testing.T) {
	const rivalry, step = 500 * time.Millisecond, 100 * time.Microsecond
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	l := startLoop(t, 1)
	var steps atomic.Int64
	var over atomic.Bool
	defer over.Store(true)
	began := make(chan error)
	l.Go(host.Batch, func() {
		began <- unix.SchedSetaffinity(0, &one)
		for ; !over.Load(); steps.Add(1) {
			compute(step)
			l.Pace(host.Batch)
		}
	})
	if err := <-began; err != nil {
		t.Fatal(err)
	}
	<-thread.Start("rival", thread.Ordinary, func() {
		_ = unix.SchedSetaffinity(0, &one) // as it just was for the job
		steps.Store(0)
		compute(rivalry)
		if got := time.Duration(steps.Load()) * step; got < rivalry/20 {
			t.Errorf("the job had %v of a core while its rival had %v", got, rivalry)
		}
	})
}
