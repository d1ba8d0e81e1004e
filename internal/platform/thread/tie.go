package thread

import (
	"time"
	_ "unsafe" // for the runtime's functions

	"example.com/velocity/internal/platform/timeline"
)

const (
	// renewEvery and LongestDoze together are short of the 10 ms after which Go interrupts a goroutine.
	renewEvery = 4 * time.Millisecond
	// A goroutine that it has woken waits in its queue until another thread takes it. A yield would give that one the thread
	// and the core, and getting them back takes milliseconds. So it waits for an empty queue, until renewLatest.
	renewLatest = 9 * time.Millisecond
	// followEvery spaces the system calls that find out which thread it is on.
	followEvery = 100 * time.Microsecond
)

// A Tie keeps a busy goroutine on a Prompt thread, and on its own core if it has been given one. Only that goroutine may use it,
// and a slot must be reserved for it, since it keeps the one that it has.
//
// It doesn't lock the goroutine to the thread. A locked one needs two other threads to wake it whenever Go has interrupted it,
// as Go does every 10 ms, and several times in each collection of garbage. So the thread's class follows the goroutine instead.
type Tie struct {
	Name                  string
	thread                int // on which it last found itself; zero while it is loose
	slot                  int // in Go's scheduler; it nearly always changes when the thread does
	renewedAt, followedAt time.Duration
	candidate             candidate
}

// GiveWay has the goroutine keep a core of its own only while no other kind lacks one, and lend that to Borrowing threads. It comes before Renew.
func (t *Tie) GiveWay() { t.candidate.givesWay = true }

// Own gives the goroutine cores of its own, in a process that doesn't allot them. It comes before Renew.
func (t *Tie) Own(cores []int) { tied.give(&t.candidate, cores) }

// Holds reports whether the goroutine is tied.
func (t *Tie) Holds() bool { return t.thread != 0 }

// Renew ties the goroutine, or keeps it so. It should follow each short step, with no lock held.
func (t *Tie) Renew(now time.Duration) {
	AwaitCollection()
	if t.Holds() && now-t.followedAt < followEvery {
		return
	}
	t.followedAt = now
	if since := now - t.renewedAt; since >= renewLatest || since >= renewEvery && canSpin(0) {
		t.renewedAt = now
		yield() // or Go would interrupt it at a worse moment, and offer it to any thread
		t.candidate.ranOn.Store(int32(currentCore()))
	}
	t.moveTo(threadID())
}

func yield() {
	if !timeline.Enabled {
		goyield()
		return
	}
	began := time.Now()
	goyield()
	if took := time.Since(began); took > followEvery {
		timeline.NoteSpan(timeline.Yield, 0, took, 0)
	}
}

// Follow takes the goroutine back to its core if Go has just moved it. That must happen before the kernel takes the shared core away
// that it has landed on, so this costs only nanoseconds, and belongs between any two small steps.
func (t *Tie) Follow() {
	slot := procPin()
	procUnpin()
	if slot != t.slot && t.Holds() {
		t.slot = slot
		t.moveTo(threadID())
	}
}

// Loosen makes the goroutine and its thread ordinary ones.
func (t *Tie) Loosen() { t.moveTo(0) }

// moveTo gets the goroutine's core back before anything else. It moves mostly during a collection, when the shared cores are crowded,
// and a change of class would put it last in their queue. See journal/trading-cores.md.
func (t *Tie) moveTo(thread int) {
	if thread == t.thread && thread == int(t.candidate.thread.Load()) {
		return
	}
	t.thread = thread
	freed, ready := tied.move(&t.candidate, thread)
	if ready {
		rename(thread, t.Name)
		return
	}
	tied.place(thread)
	tied.place(freed)
	if thread != 0 {
		become(t.Name, Prompt)
	}
	if freed != 0 && !tied.has(freed) {
		makeOrdinary(freed)
	}
}

// goyield is runtime.Gosched, but it keeps the goroutine in its own thread's queue, and wakes no other thread to take it.
// The runtime keeps it for uses like this: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()

// canSpin reports true only if the thread's queue of goroutines is empty. The runtime keeps it as it does goyield.
//
//go:linkname canSpin sync.runtime_canSpin
func canSpin(spunSoFar int) bool

// procPin returns the number of the goroutine's slot. The runtime keeps it and procUnpin as it does goyield.
//
//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()
