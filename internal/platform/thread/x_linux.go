package thread

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/trial"
)

// metronome wakes on a shared core, so that the kernel ends slices before its tick.
func metronome(i int) {
	runtime.LockOSThread()
	become("metronome", Prompt)
	for {
		tied.mu.Lock()
		shared := tied.shared
		tied.mu.Unlock()
		if !trial.On('m') || i >= len(shared) {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		confine(threadID(), shared[i:i+1])
		for range 20 {
			span := unix.NsecToTimespec(250_000)
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
		}
	}
}

// Owns reports that the goroutine has a core of its own.
func (t *Tie) Owns() bool { return t.candidate.own != nil }

type tally struct {
	n, long   int
	sum, most time.Duration
}

var (
	statMu sync.Mutex
	stats  = map[string]*tally{}
)

func stat(name string, since time.Time) {
	if !statting {
		return
	}
	d := time.Since(since)
	if trial.On('k') {
		name += " K"
	}
	statMu.Lock()
	defer statMu.Unlock()
	t := stats[name]
	if t == nil {
		t = new(tally)
		stats[name] = t
	}
	if t.n, t.sum, t.most = t.n+1, t.sum+d, max(t.most, d); d > 500*time.Microsecond {
		t.long++
	}
}

func init() {
	go func() {
		for range time.Tick(60 * time.Second) {
			statMu.Lock()
			all := stats
			stats = map[string]*tally{}
			statMu.Unlock()
			text := ""
			for _, k := range slices.Sorted(maps.Keys(all)) {
				text += fmt.Sprintf("XSTAT %s: n=%d long=%d sum=%v most=%v\n", k, all[k].n, all[k].long, all[k].sum.Round(1e5), all[k].most.Round(1e4))
			}
			fmt.Fprintln(os.Stderr, text+"XSTAT")
		}
	}()
}

var statting = os.Getenv("XSTAT") != ""

// Core returns the core that the thread is on.
func Core() int { return currentCore() }

type lastStep struct {
	at    int64
	where string
}

var lastSteps sync.Map

// NoteStep sums up the long steps of jobs by where they began and ended.
func NoteStep() {
	if !statting {
		return
	}
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts)
	var pcs [9]uintptr
	where, frames := "", runtime.CallersFrames(pcs[:runtime.Callers(3, pcs[:])])
	for n, more := 0, true; more && n < 2; {
		var f runtime.Frame
		if f, more = frames.Next(); filepath.Base(f.File) != "jobs.go" && filepath.Base(f.File) != "scheduler.go" && filepath.Base(f.File) != "filesystem.go" {
			where, n = where+fmt.Sprintf("%s:%d ", filepath.Base(f.File), f.Line), n+1
		}
	}
	if was, ok := lastSteps.Swap(threadID(), lastStep{ts.Nano(), where}); ok {
		d := time.Duration(ts.Nano() - was.(lastStep).at)
		stat("steps", time.Now().Add(-d))
		if d > 400*time.Microsecond {
			stat("STEP "+was.(lastStep).where+"-> "+where, time.Now().Add(-d))
		}
	}
}
