package pool

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/gateway"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/shorttimer"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// promptEngine ends each call as it starts.
type promptEngine struct {
	engine
	flushes atomic.Int64 // that had calls
}

func (e *promptEngine) Start(calls ...*coordinator.Call) {
	if len(calls) > 0 {
		e.flushes.Add(1)
	}
	for _, call := range calls {
		call.Done()
	}
}

func (*promptEngine) Flush()              {}
func (*promptEngine) HasUnsent() bool     { return false }
func (*promptEngine) SetMap(*cluster.Map) {}
func (*promptEngine) Close()              {}

// barePool has no links. Its calls go to a promptEngine, which addLanes must give its lanes.
func barePool(t testing.TB, addLanes func(*Pool) []*lane) (*Pool, *promptEngine) {
	p, e := &Pool{clock: realhost.New()}, new(promptEngine)
	p.host = p.clock
	p.queue.alarmAt.set(never)
	p.current.Store(&cluster.Map{ID: "bare", Features: featurefile.Reference()})
	p.lanes.Store(new([]*lane))
	for _, l := range addLanes(p) {
		l.engine = e
	}
	t.Cleanup(p.closeOwn)
	return p, e
}

// quietLanes are a quiet client's, but nothing heeds their timer.
func quietLanes(p *Pool) []*lane {
	p.timer, p.relay = shorttimer.New(), newLane(p)
	return []*lane{p.relay}
}

func guestLanes(p *Pool) (lanes []*lane) {
	for range 2 {
		l := newLane(p)
		l.guest = must.Get(realhost.StartGuest(p.clock))
		l.runOn(l.guest)
		lanes = append(lanes, l)
	}
	p.lanes.Store(&lanes)
	return lanes
}

// kindsOfPool are the three ways in which a queue is sent.
var kindsOfPool = map[string]func(*Pool) []*lane{
	"a quiet client": func(p *Pool) []*lane {
		lanes := quietLanes(p)
		go p.sendOverdue()
		return lanes
	},
	"a busy client": func(p *Pool) []*lane {
		p.timer = shorttimer.New()
		go p.sendOverdue()
		return guestLanes(p)
	},
	"a node": func(p *Pool) []*lane {
		lanes := guestLanes(p)
		for _, l := range lanes {
			p.options.Fronts = append(p.options.Fronts, l.thread)
		}
		p.queue.meter = gateway.NewMeter(lanes[0].guest.TakeWorked)
		var ready sync.WaitGroup
		p.sendFrom(p.options.Fronts)
		for _, l := range lanes {
			ready.Add(1)
			l.thread.After(0, ready.Done)
		}
		ready.Wait()
		return lanes
	},
}

func newCall(p *Pool, done func()) *coordinator.Call {
	return &coordinator.Call{Map: p.Map(), Write: true, Timeout: time.Minute, Done: done}
}

func TestALoneCallLeavesBeforeSubmitReturns(t *testing.T) {
	p, e := barePool(t, quietLanes)
	if p.Submit(newCall(p, func() {})); e.flushes.Load() != 1 {
		t.Error("the call is still waiting")
	}
}

func TestCallsThatAreSubmittedTogetherLeaveInOneFlush(t *testing.T) {
	p, e := barePool(t, quietLanes)
	ended := 0
	p.Together(func() {
		for range mostHeld - 1 {
			p.Submit(newCall(p, func() { ended++ }))
		}
	})
	if flushes := e.flushes.Load(); flushes != 1 || ended != mostHeld-1 {
		t.Errorf("%d calls left in %d flushes", ended, flushes)
	}
}

func TestSubmitDoesNotWaitForTheLockAndItsHolderSendsTheCall(t *testing.T) {
	for name, lanes := range kindsOfPool {
		t.Run(name, func(t *testing.T) {
			p, _ := barePool(t, lanes)
			ended := make(chan struct{})
			p.queue.mu.Lock()
			p.Submit(newCall(p, func() { close(ended) }))
			p.unlock(p.host.Now())
			<-ended
		})
	}
}

func TestWhereFramesAreThinANodesWritesGatherForLongerThanItsReads(t *testing.T) {
	p, _ := barePool(t, quietLanes)
	twoShards := *p.Map()
	twoShards.Shards = make([]cluster.Shard, 2)
	twoShards.Nodes = make([]cluster.Node, 6)
	p.current.Store(&twoShards)
	const flushEvery = 10 * time.Millisecond
	p.queue.meter = gateway.NewMeter(func() time.Duration { return flushEvery })
	now := time.Duration(0)
	for range 100 {
		now += flushEvery
		p.scheduleLocked(&batch{calls: slices.Repeat([]*coordinator.Call{newCall(p, nil)}, 100)}, now)
	}
	p.queue.add(newCall(p, func() {}))
	writesAt := p.due()
	p.queue.add(&coordinator.Call{Map: p.Map(), Done: func() {}})
	if readsAt := p.due(); readsAt != now+gateway.ShortGap || writesAt <= readsAt || p.Load() != wire.FullGateway {
		t.Errorf("a write waits %v and a read %v; the load is %d", writesAt-now, readsAt-now, p.Load())
	}
}

// alarmClock is a thread that only notes its timers.
type alarmClock struct {
	host.Rounds
	set func(after time.Duration)
}

func (a alarmClock) After(d time.Duration, _ func()) { a.set(d) }

func TestAReadThatComesWhileTheAlarmIsSetBringsItForward(t *testing.T) {
	var p Pool
	var alarms []time.Duration
	submit := func(call *coordinator.Call) {
		p.queue.add(call)
		p.attend(p.sendAt(0), 0)
	}
	p.current.Store(new(cluster.Map))
	p.lanes.Store(&[]*lane{{thread: alarmClock{set: func(after time.Duration) {
		if alarms = append(alarms, after); len(alarms) == 1 {
			submit(new(coordinator.Call))
		}
	}}}})
	p.queue.alarmAt.set(never)
	p.queue.dueAt.set(writeGap)
	p.queue.readsDueAt.set(Gap)
	p.queue.mu.Lock()
	submit(&coordinator.Call{Write: true})
	if p.unlock(0); !slices.Equal(alarms, []time.Duration{writeGap, Gap}) {
		t.Errorf("the alarms were %v", alarms)
	}
}

func TestABatchEndsThoughItsLaneHasClosedSinceItWasTaken(t *testing.T) {
	p, _ := barePool(t, kindsOfPool["a busy client"])
	ended := make(chan struct{})
	taken := &batch{calls: []*coordinator.Call{newCall(p, func() { close(ended) })}, lane: p.firstLane()}
	p.closeOwn()
	p.send(taken)
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the call is left with the lane")
	}
}

// Each round's calls race with each other and with a flush, and no later call comes to rescue one that was overlooked.
func TestNoCallIsLeftInTheQueue(t *testing.T) {
	const rounds, callers = 2000, 4
	for name, lanes := range kindsOfPool {
		t.Run(name, func(t *testing.T) {
			p, _ := barePool(t, lanes)
			for round := range rounds {
				var pending sync.WaitGroup
				pending.Add(callers)
				for caller := range callers {
					call := newCall(p, pending.Done)
					if call.Write = (round+caller)%7 != 0; (round+caller)%5 == 0 {
						go p.Together(func() { p.Submit(call) })
					} else {
						go p.Submit(call)
					}
				}
				pending.Wait()
			}
		})
	}
}

func TestEveryCallEndsOnceThoughThePoolClosesMeanwhile(t *testing.T) {
	const rounds, callers, each = 50, 4, 500
	for name, lanes := range kindsOfPool {
		t.Run(name, func(t *testing.T) {
			for range rounds {
				p, _ := barePool(t, lanes)
				var pending sync.WaitGroup // which panics if a call ends twice
				pending.Add(callers * each)
				for caller := range callers {
					go func() {
						for i := range each {
							if p.Submit(newCall(p, pending.Done)); caller == 0 && i == each/2 {
								p.closeOwn()
							}
						}
					}()
				}
				pending.Wait()
			}
		})
	}
}

// BenchmarkSubmit times only the queue. An operation is one call, by any of the callers.
func BenchmarkSubmit(b *testing.B) {
	const inFlight = 1024
	for _, callers := range []int{1, 2, 3, 7} {
		b.Run(fmt.Sprint(callers), func(b *testing.B) {
			p, _ := barePool(b, kindsOfPool["a busy client"])
			var group sync.WaitGroup
			for range callers {
				group.Go(func() {
					free := make(chan *coordinator.Call, inFlight)
					for range inFlight {
						var call *coordinator.Call
						call = newCall(p, func() { free <- call })
						free <- call
					}
					for range b.N / callers {
						p.Submit(<-free)
					}
				})
			}
			group.Wait()
		})
	}
}

func TestWritesThatComeWhileALaneWakesJoinItsBatch(t *testing.T) {
	p, _ := barePool(t, quietLanes)
	calls := []*coordinator.Call{newCall(p, nil), newCall(p, nil), newCall(p, nil), newCall(p, func() {}), newCall(p, func() {})}
	calls[3].NeedsRelay = true
	for _, call := range calls[1:] {
		p.queue.add(call)
	}
	if batch := p.addLatecomers(calls[:1:1]); !slices.Equal(batch, calls[:3]) {
		t.Errorf("the batch has %d calls, want the three before the one that needs a relay", len(batch))
	}
	if p.queue.len() != 2 || p.queue.alarmAt.get() == never {
		t.Errorf("%d calls are left, with the alarm at %v", p.queue.len(), p.queue.alarmAt.get())
	}
}
