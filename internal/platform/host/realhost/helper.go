package realhost

import (
	"runtime"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

// Writing replies is half of a front thread's work, and they come in bursts. So a front that is behind offers the later ones to
// a helper, which otherwise sleeps, and goes on reading. The helper shares its core with the jobs, and may be slow to come, so
// the front takes back whatever is left after one round. See journal/front-threads.md.

const (
	// A round with crowdedRound last tasks runs the first keptTasks itself, which takes about as long as the helper does to wake.
	crowdedRound, keptTasks = 16, 8
	mostOffers              = 512
	// The helper gives way after yieldEvery, so that Go doesn't interrupt it in the middle of a step.
	yieldEvery = 4 * time.Millisecond
)

// offers are one thread's steps that wait to be taken, by it or by its helper.
type offers struct {
	helper *thread.Bell // nil if there is none
	wanted bool

	taken, made atomic.Uint64
	steps       [mostOffers]atomic.Pointer[host.Step]
}

var _ host.Helped = (*Thread)(nil)

// WantsHelp implements host.Helped.
func (o *offers) WantsHelp() bool { return o.wanted && o.made.Load()-o.taken.Load() < mostOffers }

// Offer implements host.Helped.
func (o *offers) Offer(step *host.Step) {
	o.steps[o.made.Load()%mostOffers].Store(step)
	o.made.Add(1)
}

func (o *offers) waiting() bool { return o.taken.Load() < o.made.Load() }

// runOne reports false if no step waits.
func (o *offers) runOne(byHelper bool) bool {
	for number := o.taken.Load(); number < o.made.Load(); number = o.taken.Load() {
		if step := o.steps[number%mostOffers].Load(); o.taken.CompareAndSwap(number, number+1) {
			(*step)(byHelper)
			return true
		}
	}
	return false
}

// endRound runs the steps that are left from the round before, and then this one's last tasks.
func (o *offers) endRound(lastTasks *inbox) {
	for o.runOne(false) {
	}
	first, count := lastTasks.takeAll()
	if o.helper != nil && count >= crowdedRound {
		later := first.cutAfter(keptTasks)
		o.wanted = true
		later.each(runTask)
		o.wanted = false
		o.helper.Ring()
	}
	first.each(runTask)
}

// A helper takes the steps of some threads.
type helper struct {
	bell    *thread.Bell
	serves  []*offers
	stopped atomic.Bool
	ended   <-chan struct{}
}

// startHelper starts one for those of the threads that ring its bell.
func startHelper(bell *thread.Bell, threads []*Thread) *helper {
	h := &helper{bell: bell}
	for _, t := range threads {
		if t.helper == bell {
			h.serves = append(h.serves, &t.offers)
		}
	}
	thread.Reserve(1)
	h.ended = thread.Start("helper", thread.Prompt, h.run)
	return h
}

func (h *helper) hasWork() bool {
	for _, o := range h.serves {
		if o.waiting() {
			return true
		}
	}
	return h.stopped.Load()
}

func (h *helper) run() {
	hasWork := h.hasWork
	for yieldedAt := time.Now(); !h.stopped.Load(); h.bell.Await(hasWork, func() {}) {
		for _, o := range h.serves {
			o.runOne(true)
		}
		if time.Since(yieldedAt) > yieldEvery {
			runtime.Gosched()
			yieldedAt = time.Now()
		}
	}
}

func (h *helper) stop() {
	h.stopped.Store(true)
	h.bell.Ring()
	<-h.ended
	thread.Reserve(-1)
}
