//go:build timeline && linux

package timeline

import (
	"errors"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Enabled says that this build keeps a timeline.
const Enabled = true

const (
	mostMarks = 1 << 25
	longTurn  = 500 * time.Microsecond
)

var (
	marks []Mark
	count atomic.Int64
)

func init() {
	folder := os.Getenv("VELOCITY_TIMELINE")
	if folder == "" {
		return
	}
	const size = mostMarks * unsafe.Sizeof(Mark{})
	f, err := os.CreateTemp(folder, "")
	if err != nil {
		log.Fatal(err)
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err = errors.Join(err, f.Truncate(int64(size)), f.Close()); err != nil {
		log.Fatal(err)
	}
	marks = unsafe.Slice((*Mark)(unsafe.Pointer(&memory[0])), mostMarks)
	runtime.AddCleanup(new(*byte), noteCollection, new(debug.GCStats))
}

func noteCollection(stats *debug.GCStats) {
	debug.ReadGCStats(stats)
	add(Mark{Kind: Collection, At: time.Duration(stats.LastGC.UnixNano()), Took: stats.Pause[0]})
	runtime.AddCleanup(new(*byte), noteCollection, stats)
}

func add(m Mark) {
	if m.At == 0 {
		m.At = time.Duration(time.Now().UnixNano())
	}
	i := count.Add(1) - 1
	if i < int64(len(marks)) {
		marks[i] = m
	}
}

// A Turn notes a thread's long stretches of work.
type Turn struct {
	began  time.Time
	before usage
	worked time.Duration
}

type usage struct {
	at     time.Time
	thread int
	cpu    unix.Timespec
	unix.Rusage
}

func (u *usage) read(now time.Time) {
	u.at, u.thread = now, unix.Gettid()
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&u.cpu)), 0)
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &u.Rusage) // it can't fail
}

// Begin starts a stretch.
func (t *Turn) Begin() {
	t.began = time.Now()
	if t.began.Sub(t.before.at) > longTurn/4 {
		t.before.read(t.began)
	}
}

// End ends it. One that has changed threads counts as having slept.
func (t *Turn) End(kind Kind) {
	m := Mark{Kind: kind, Took: time.Since(t.began), Slept: 1}
	t.worked += m.Took
	if t.worked > 10*longTurn {
		add(Mark{Kind: Worked, Subject: uint64(kind), Took: t.worked})
		t.worked = 0
	}
	if m.Took < longTurn {
		return
	}
	was, is := t.before, &t.before
	is.read(time.Now())
	if is.thread == was.thread {
		m.Subject, m.Size = uint64(is.cpu.Nano()-was.cpu.Nano()), int32(is.Minflt+is.Majflt-was.Minflt-was.Majflt)
		m.Slept, m.Displaced = int32(is.Nvcsw-was.Nvcsw), int32(is.Nivcsw-was.Nivcsw)
	}
	add(m)
}
