package realhost

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/host"
)

func TestADescriptorIsReportedWhileItIsWatchedAndReadable(t *testing.T) {
	l := startLoop(t, 1)
	fd, err := unix.Eventfd(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	const signals = 100
	calls := make(chan struct{}, signals)
	if err := l.WatchSocket(fd, func() {
		_, _ = unix.Read(fd, make([]byte, 8))
		calls <- struct{}{}
	}); err != nil {
		t.Fatal(err)
	}
	for range signals {
		signal(uintptr(fd))
		<-calls
	}
	l.Unwatch(fd)
	signal(uintptr(fd))
	for range 2 { // whole rounds
		passed := make(chan struct{})
		l.After(0, func() { close(passed) })
		<-passed
	}
	if len(calls) > 0 {
		t.Errorf("%d calls came without a signal, or after Unwatch", len(calls))
	}
}

func TestBackgroundJobsDisplaceNobodyAndHaveAQuarterOfAShare(t *testing.T) {
	l := startLoop(t, 1)
	own, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	ordinary, low := unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: own.Nice}, unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(own.Nice+6, 19)}
	for priority, want := range map[host.Priority]unix.SchedAttr{host.Urgent: ordinary, host.Stream: low, host.Batch: low, host.Pressing: low} {
		found := make(chan *unix.SchedAttr)
		l.Go(priority, func() {
			attr, _ := unix.SchedGetAttr(0, 0)
			found <- attr
		})
		if attr := <-found; attr.Policy != want.Policy || attr.Nice != want.Nice {
			t.Errorf("a job of priority %d ran with %+v", priority, attr)
		}
	}
}

func TestALoopHasAThreadOfItsOwnOnlyWhileItIsBusy(t *testing.T) {
	var loop tenancy
	now := time.Second
	run := func(gap time.Duration) (tied bool) {
		for range 2 * busyRounds {
			now += gap
			loop.noteRound(now)
		}
		return loop.busy()
	}
	quiet, busy := run(time.Millisecond), run(100*time.Microsecond)
	loop.end()
	if again := run(time.Millisecond); quiet || !busy || again {
		t.Errorf("it was tied when quiet: %v, when busy: %v, and when quiet again: %v", quiet, busy, again)
	}
}
