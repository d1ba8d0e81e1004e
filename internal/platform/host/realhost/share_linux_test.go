package realhost

import (
	"runtime"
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

// cores returns those that the test may use, and one of them.
func cores(t *testing.T) (allowed, one unix.CPUSet) {
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	return allowed, one
}

const step = 100 * time.Microsecond

// keepBusy runs jobs on a core until the test ends, and counts their steps.
func keepBusy(t *testing.T, l *Loop, core unix.CPUSet, jobs ...host.Priority) *atomic.Int64 {
	steps, began := new(atomic.Int64), make(chan error)
	for _, p := range jobs {
		l.Go(p, func() {
			began <- unix.SchedSetaffinity(0, &core)
			for ; t.Context().Err() == nil; steps.Add(1) {
				compute(step)
				l.Pace(p)
			}
		})
		if err := <-began; err != nil {
			t.Fatal(err)
		}
	}
	return steps
}

// Other load can only lower the jobs' rate.
func TestJobsRestWhileTheLoopIsLateOnTheirCore(t *testing.T) {
	allowed, one := cores(t)
	l, done := startLoop(t, 1), make(chan struct{})
	jobs := []host.Priority{host.Stream, host.Stream, host.Batch, host.Batch}
	steps := keepBusy(t, l, one, jobs...)
	l.After(0, func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.SchedSetaffinity(0, &one) // as it just was for the jobs
		defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
		compute(50 * time.Millisecond)
		began := l.Now()
		steps.Store(0)
		compute(200 * time.Millisecond)
		if got, took := int(steps.Load()), l.Now()-began; got > len(jobs)*int(took/jobRest+2) {
			t.Errorf("%d jobs took %d steps in %v of a late round", len(jobs), got, took)
		}
	})
	<-done
}

// Both sides count only the CPU time that they get, so other load slows them alike.
func TestABatchJobGetsOnBesideABusyThread(t *testing.T) {
	const rivalry = 500 * time.Millisecond
	_, one := cores(t)
	steps := keepBusy(t, startLoop(t, 1), one, host.Batch)
	<-thread.Start("rival", thread.Ordinary, func() {
		_ = unix.SchedSetaffinity(0, &one) // as it just was for the job
		steps.Store(0)
		compute(rivalry)
		if got := time.Duration(steps.Load()) * step; got < rivalry/20 {
			t.Errorf("the job had %v of a core while its rival had %v", got, rivalry)
		}
	})
}
