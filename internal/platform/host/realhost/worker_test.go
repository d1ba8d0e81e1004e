package realhost

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/platform/thread"
)

// startBusyWorkers have a clock by which every task is long.
func startBusyWorkers(t *testing.T, count int) *workers {
	var clock atomic.Int64
	w := startWorkers(count, func() time.Duration { return time.Duration(clock.Add(2 * int64(helpAfter))) })
	t.Cleanup(w.stop)
	return w
}

func TestTheTasksOfOneShareNeverRunSideBySide(t *testing.T) {
	const shares, tasksEach, runsEach = 3, 3, 300
	w := startBusyWorkers(t, shares)
	var inside [shares]atomic.Bool
	var runs [shares]int // unguarded, for the race detector
	var done sync.WaitGroup
	for n := range shares * tasksEach {
		share, ran := n%shares, make(chan struct{}, 1)
		task := w.newTask(share, func() {
			if inside[share].Swap(true) {
				t.Errorf("two threads have share %d", share)
			}
			runs[share]++
			runtime.Gosched()
			inside[share].Store(false)
			ran <- struct{}{}
		})
		done.Go(func() {
			for range runsEach {
				task.Wake()
				<-ran
			}
		})
	}
	done.Wait()
	for share, count := range runs {
		if count != tasksEach*runsEach {
			t.Errorf("share %d had %d runs", share, count)
		}
	}
}

// Each task waits for all the others to have begun, so this hangs unless every share gets a thread.
func TestBusySharesSpreadOverTheThreads(t *testing.T) {
	const shares = 4
	w := startBusyWorkers(t, shares)
	var begun, ended sync.WaitGroup
	begun.Add(shares)
	ended.Add(shares)
	meet := func() {
		begun.Done()
		begun.Wait()
		ended.Done()
	}
	w.newTask(0, func() {
		for len(slices.DeleteFunc(slices.Clone(w.bells), (*thread.Bell).Asleep)) > 1 { // until only this thread is awake
			runtime.Gosched()
		}
		for share := range shares {
			w.newTask(share, meet).Wake()
		}
	}).Wake()
	ended.Wait()
}
