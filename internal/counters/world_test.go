package counters_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// ages straddle every window and every id memory.
var ages = []int64{
	-feature.Minute, 0, 0, 0, 0, 1, 999, 30 * feature.Second, feature.Minute, 61 * feature.Second, 5 * feature.Minute,
	10 * feature.Minute, feature.Hour, 13 * feature.Hour, feature.Day, feature.Day + 1, 26 * feature.Hour, 2 * feature.Day,
	7 * feature.Day, 31 * feature.Day, feature.Day + 5*feature.Minute, feature.Day + 5*feature.Minute + 1, 8 * feature.Day, 32 * feature.Day,
}

// A world is a replica to which anything may happen, at any point of its jobs.
type world struct {
	*replica
	random *rand.Rand
	after  func(time.Duration, func()) // outlives a crash
	pauses []time.Duration

	actions []func()
	disk    vfs.FS

	devices, cards, newIDs int
	formerCards            int  // new events don't have those
	auditsAtRest           bool // and not beside an unamended erasure
	ages, amounts          []int64
	sent                   []auth
	frames                 []*frame
	steps                  int
	flags                  event.RowFlags
	outcomes, ended        bool
}

func pick[T any](w *world, list ...T) T { return list[w.random.IntN(len(list))] }

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

// newWorld draws which kinds of trouble there are, since some faults show only while others are absent.
func newWorld(seed uint64, errorf func(string, ...any)) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0))}
	w.replica = newReplica(func(format string, args ...any) {
		if !w.ended {
			errorf("seed %d: %s", seed, fmt.Sprintf(format, args...))
		}
		w.ended = true
	})
	w.everyRule, w.warms, w.outcomes = seed%2 == 0, seed%3 == 0, seed%11 < 4
	w.lean = seed%13 < 5
	if seed%19 < 12 {
		w.leastHeld = 1
	}
	w.revises = slices.Contains([]uint64{0, 2, 3}, seed%7)
	w.timesFirst = seed%17 < 3
	w.remember(pick(w, feature.DefaultIDMemory, feature.Day, feature.Minute))
	w.memory, w.recomputeEvery = pick[int64](w, roomy, 400<<10, 16<<10, 1<<10), pick(w, time.Millisecond, time.Second, time.Hour)
	w.devices, w.cards, w.newIDs, w.steps = pick(w, 1, 2, 8), pick(w, 2, 5, 30), pick(w, 1, 4, 30), pick(w, 30, 100, 300)
	w.ages, w.amounts = ages[:pick(w, 9, 13, len(ages))], []int64{-3, -1, 0, 1, 2, 3, 1299}
	if w.oneIn(4) {
		w.amounts = append(w.amounts, math.MaxInt64, math.MinInt64, 1<<22, -1<<44)
	}
	if seed%3 != 0 {
		w.flags = event.Home
	}
	w.actions = []func(){w.send, w.send, w.send, w.send, w.ask, w.ask, w.order, w.order, w.sync, w.sync}
	w.mayHappen(w.load, w.resend, w.passTime, w.passTime, w.recompute, w.recompute, w.expireLog, w.look, w.recall, w.lap)
	w.seldom(w.audit, w.restart, w.changeDefinitions)
	if w.oneIn(2) {
		w.actions = append(w.actions, w.rarely(w.eraseAny), w.rarely(w.sweep), w.findMembers)
	}
	if seed%4 == 1 || seed%8 == 2 { // the second with every rule
		w.actions = append(w.actions, w.fallBehind, w.fallBehind)
	}
	if seed%5 == 0 { // so that amendments meet exact runs, each other, and ids with names
		w.actions = append(w.actions, w.rarely(w.eraseAny), w.sweep, w.recompute, w.rarely(w.audit))
	}
	return w
}

func (w *world) mayHappen(actions ...func()) {
	for _, action := range actions {
		if !w.oneIn(3) {
			w.actions = append(w.actions, action)
		}
	}
}

func (w *world) seldom(actions ...func()) {
	for _, action := range actions {
		w.mayHappen(w.rarely(action))
	}
}

func (w *world) rarely(action func()) func() {
	return func() {
		if w.oneIn(4) {
			action()
		}
	}
}

// draw returns a new event, a retry, or a copy that differs.
func (w *world) draw() auth {
	a := auth{
		id: len(w.sent), device: 1 + w.random.IntN(w.devices), card: w.random.IntN(w.cards + 1), time: w.now - pick(w, w.ages...),
		amount: pick(w, w.amounts...), declined: w.oneIn(2), sender: event.Sender(len(w.sent)), version: w.defs().Version, flags: w.flags,
	}
	if a.card != 0 && a.card <= w.formerCards {
		a.card = w.cards
	}
	if w.oneIn(8) {
		a.without, a.version = event.GroupMask(w.random.Uint64()), max(a.version-w.random.Uint32N(2), 1)
	}
	if w.revises {
		a.approved, a.revision = !w.oneIn(3), pick[int64](w, 0, 0, 1, 2, 3)
	}
	if len(w.sent) == 0 {
		return a
	}
	earlier := w.sent[len(w.sent)-1-w.random.IntN(pick(w, len(w.sent), min(len(w.sent), 3)))]
	if w.outcomes && w.oneIn(3) {
		return w.agreeing(earlier, a)
	}
	if w.revises && w.oneIn(3) {
		return w.revised(earlier, a)
	}
	switch w.random.IntN(7 + w.newIDs) {
	case 0:
		return earlier
	case 1:
		earlier.sender = a.sender
		return earlier
	case 2:
		earlier.time, earlier.sender = a.time, a.sender
		return earlier
	case 3: // as a backfill or another shard's delivery
		earlier.version, earlier.without = a.version, event.GroupMask(w.random.Uint64())
		return earlier
	case 4:
		a.id, a.device, a.time = earlier.id, earlier.device, earlier.time
	case 5:
		a.id, a.device = earlier.id, earlier.device
	case 6:
		a.id = earlier.id
	}
	return a
}

// agreeing returns an event again with the outcome of another. It may gain a card, or lack its own.
func (w *world) agreeing(a, other auth) auth {
	a.declined, a.sender = other.declined, pick(w, a.sender, other.sender, other.sender)
	if w.oneIn(4) {
		a.version, a.without = other.version, other.without
	}
	if a.card == 0 {
		a.card = other.card
	} else if w.oneIn(4) {
		a.card = 0
	}
	return a
}

// revised returns an event again with the revision and outcome of another, and perhaps its amount or card, or a time nearby.
func (w *world) revised(a, other auth) auth {
	a.declined, a.approved, a.revision, a.sender = other.declined, other.approved, other.revision, other.sender
	a.amount, a.card = pick(w, a.amount, a.amount, other.amount), pick(w, a.card, a.card, a.card, 0, other.card)
	if other.id%3 == 0 { // as in a history whose times are whole seconds, or were taken a moment later
		a.time = min(a.time+[]int64{-437, 1, 2 * feature.Second, -feature.Minute}[other.id%4], w.now+feature.Minute)
	}
	return a
}

func (w *world) newFrame() *frame {
	var copies []auth
	for range pick(w, 1, 1, 2, 6) {
		copies = append(copies, w.draw())
		w.sent = append(w.sent, copies[len(copies)-1])
	}
	return w.frameOf(copies)
}

func (w *world) asOf() int64 { return w.now - pick[int64](w, 0, 0, 1, 5*feature.Second) }

func (w *world) hold(f *frame) {
	w.frames = append(w.frames, f)
	w.count(f, pick(w, inline.ScoredValues, inline.ScoredValues, inline.NoValues), w.asOf())
}

func (w *world) send() { w.hold(w.newFrame()) }
func (w *world) load() { w.apply(w.newFrame(), w.newFrame()) }

// fallBehind has the store skim a stretch of the log. Only the steps that follow end that, at any point.
func (w *world) fallBehind() {
	w.Behind(time.Hour)
	for range pick(w, 1, 3, 10) {
		w.load()
	}
	store := w.Store
	if w.oneIn(2) { // it has reached the log or is near, and readies its records while more comes
		w.sync()
		w.Behind(pick(w, 0, 0, time.Nanosecond))
	}
	for i := range pick(w, 0, 3, 10) {
		w.after(time.Duration(i)*pick(w, w.pauses...), func() {
			if w.Store == store && w.steps >= 0 && !w.ended {
				pick(w, w.load, w.load, w.order, w.sync, w.sync, w.recompute, w.lap, func() { w.Behind(0) })()
			}
		})
	}
}

// resend brings a frame a second time, from a caller or in the log.
func (w *world) resend() {
	if len(w.frames) == 0 {
		return
	}
	if again := w.frameOf(pick(w, w.frames...).auths()); w.oneIn(2) {
		w.hold(again)
	} else {
		w.apply(again)
	}
}

// ask reads a frame that was counted, or one that never is.
func (w *world) ask() {
	f := w.frameOf([]auth{w.draw(), w.draw()})
	if len(w.frames) > 0 && w.oneIn(2) {
		f = w.frames[len(w.frames)-1-w.random.IntN(pick(w, len(w.frames), 1))]
	}
	w.read(f, pick(w, inline.KeyValues, inline.ScoredValues), w.asOf())
}

// recall must find an id's earliest copy. If any of them has expired, it may give the start of the log, or a later copy.
func (w *world) recall() {
	a, copies := w.draw(), w.copies
	logStart := w.now - w.defs().Retention()
	var cmd *inline.Command
	cmd = w.Recall(w.frameOf([]auth{a}).Rows, func() {
		got, _ := binary.Varint(cmd.Values)
		missed := slices.ContainsFunc(copies, func(c *sent) bool {
			return c.id == a.id && c.time < got && !w.anyExpired(a.id)
		})
		ofACopy := got == a.time || slices.ContainsFunc(w.copies, func(c *sent) bool { return c.id == a.id && c.time == got })
		if missed || !ofACopy && (got > logStart || !w.anyExpired(a.id)) {
			w.errorf("a recall of %+v gave %d", a, got)
		}
	})
}

func (w *world) anyExpired(id int) bool {
	return slices.ContainsFunc(w.copies, func(c *sent) bool { return c.id == id && w.outlived(c) })
}

// order logs some of the held frames, in any order.
func (w *world) order() {
	frames := slices.Clone(w.unlogged)
	w.random.Shuffle(len(frames), func(i, j int) { frames[i], frames[j] = frames[j], frames[i] })
	w.apply(frames[:pick(w, len(frames), w.random.IntN(len(frames)+1))]...)
}

func (w *world) passTime() {
	w.now += max(pick(w, w.ages...), 0)
	w.apply()
}

func (w *world) recompute() {
	applied := w.applied()
	w.Recompute(func(snapshot *counters.Snapshot, err error) {
		if errors.Is(err, counters.ErrClosed) {
			return
		}
		defer snapshot.Release()
		if snapshot.Position < applied || snapshot.Position > applied && w.rebuilds == 0 {
			w.errorf("a recompute through %d gave a snapshot at %d", applied, snapshot.Position)
		}
	})
}

// lap holds what a lap writes to a scan of the runs that it takes.
func (w *world) lap() {
	asOf, versions := w.now, len(w.versions)
	w.Lap(func(snapshot *counters.Snapshot) *counters.LapWatcher {
		snapshot.Pace = func() error { return nil } // this is the loop
		scanned, err := audit.Digest(snapshot, asOf)
		return audit.WatchLap(snapshot, asOf, func(digest uint64) {
			if (err != nil || digest != scanned) && len(w.versions) == versions {
				w.errorf("the lap through %d has another digest than a scan; %v", snapshot.Position, err)
			}
		})
	})
}

// audit must find nothing, unless the log's expiry overtakes it. Only resident records may differ beside an erasure.
func (w *world) audit() {
	if w.auditsAtRest && w.swept < len(w.erasures) {
		return
	}
	snapshot, swept, expired := w.Snapshot(), w.swept, w.expired
	audit.Check(w.host, snapshot, w.now, pick(w, feature.Minute, audit.OpenBucketsToo), func(result audit.Result, err error) {
		snapshot.Release()
		if len(w.erasures) != swept {
			result.Differences -= result.Resident
		}
		overtaken := errors.Is(err, counters.ErrClosed) || w.expired != expired
		if !overtaken && (err != nil || result.Differences > 0) {
			w.errorf("an audit gave %v and %+v\n%+v", err, result, w.erasures)
		}
	})
}

func (w *world) look() {
	if stats := w.Stats(); stats.Batch > stats.Stream || stats.Stream > stats.Applied {
		w.errorf("the paths are out of order: %+v", stats)
	}
}

func (w *world) changeDefinitions() {
	w.redefine(w.versions[0].Feature("f17").Window + int64(len(w.versions))*feature.Hour)
}

func (w *world) eraseAny() { w.erase(w.drawErasure()) }

func (w *world) drawErasure() erasure {
	e := erasure{"card", 1 + w.random.IntN(w.cards), w.now + pick[int64](w, 0, feature.Second, 61*feature.Second)}
	if w.oneIn(3) {
		e.field, e.value = "device", 1+w.random.IntN(w.devices)
	}
	return e
}

// until calls then once something is so.
func (w *world) until(what string, done func() bool, then func()) {
	const patience = 20_000
	var poll func(tries int)
	poll = func(tries int) {
		switch {
		case w.ended:
		case done():
			then()
		case tries == patience:
			w.errorf("%s never came", what)
		default:
			w.after(min(time.Duration(tries)*100*time.Microsecond, 10*time.Millisecond), func() { poll(tries + 1) })
		}
	}
	poll(0)
}

// close checks that a store leaves nothing behind.
func (w *world) close(then func()) {
	store := w.Store
	w.Store = nil
	store.Close()
	w.until("the end of a closed store", store.Closed, func() {
		if open := w.files.open.Load(); open != 0 {
			w.errorf("a closed store has %d open files", open)
		}
		then()
	})
}

func (w *world) restart() { w.close(func() { w.reopen(w.host, w.disk) }) }

// reopen may lose the frames that the log lacks.
func (w *world) reopen(h host.Loop, files vfs.FS) {
	if w.frames = nil; w.oneIn(2) {
		w.unlogged, w.copies = nil, only(w.copies, func(c *sent) bool { return c.index != 0 })
	}
	if err := w.open(h, files); err != nil {
		w.errorf("opening: %v", err)
	}
}

func (w *world) step() {
	if w.ended {
		return
	}
	if w.Store != nil {
		if w.steps--; w.steps < 0 {
			w.finish()
			return
		}
		pick(w, w.actions...)()
	}
	w.after(time.Duration(w.random.Int64N(int64(pick(w, w.pauses...)))), w.step)
}

// finish lets every path catch up, after which each figure must be exact, also when it comes from the runs alone.
func (w *world) finish() {
	w.apply(slices.Clone(w.unlogged)...)
	w.sync()
	w.until("the sweep", func() bool {
		if w.swept < len(w.erasures) {
			w.sweep()
		}
		return !w.rebuilding
	}, func() {
		w.recompute()
		w.until("the recompute", func() bool { return w.Recomputed() == w.applied() }, func() {
			w.readAll(func() {
				w.close(func() {
					w.reopen(w.host, w.disk)
					w.readAll(func() { w.close(func() { w.ended = true }) })
				})
			})
		})
	})
}

func (w *world) readAll(then func()) {
	var keys []auth
	for i := range max(w.devices, w.cards) {
		keys = append(keys, auth{id: -1, device: 1 + i%w.devices, card: 1 + i%w.cards, time: w.now})
	}
	w.read(w.frameOf(keys), inline.ScoredValues, w.now)
	w.until("every reply", func() bool { return w.unanswered == 0 }, then)
}

// simulate runs a world on simulated threads, which may also stall or lose power.
func simulate(seed uint64, errorf func(string, ...any)) { newWorld(seed, errorf).simulate(seed) }

func (w *world) simulate(seed uint64) {
	sim, disk := simhost.New(seed), simfs.New(seed)
	w.after, w.pauses = sim.After, []time.Duration{1, 100 * time.Microsecond, time.Millisecond, 200 * time.Millisecond, 4 * time.Second}[:pick(w, 3, 4, 5)]
	var h *simhost.Host
	var view *simfs.FS
	boot := func() {
		h, view = sim.NewHost(), disk.NewView()
		h.SetWorkers(pick(w, 1, 2, 3, 6))
		w.disk = view
		w.reopen(h, view)
	}
	crash := func() {
		h.Kill()
		view.Revoke()
		pick(w, disk.Crash, disk.Restart)()
		boot()
	}
	stall := func() {
		stalled, p := h, pick(w, host.Urgent, host.Stream, host.Batch)
		stalled.Hold(p)
		sim.After(10*pick(w, w.pauses...), func() { stalled.Release(p) })
	}
	w.seldom(crash, stall, stall)
	disk.SetCacheMisses(pick(w, 0, 0.3, 1))
	boot()
	sim.After(0, w.step)
	if !sim.RunUntil(func() bool { return w.ended }, 24*time.Hour) {
		w.errorf("the run never ended")
	}
}

func (w *world) runOnThreads(seed uint64) {
	loop, ended := must.Get(realhost.NewLoop()), make(chan struct{})
	w.after, w.pauses, w.disk = loop.After, []time.Duration{1, 1, time.Millisecond}, simfs.New(seed)
	var watch func()
	watch = func() {
		if w.ended {
			close(ended)
		} else {
			loop.After(time.Millisecond, watch)
		}
	}
	loop.After(0, func() {
		w.reopen(loop, w.disk)
		w.step()
		watch()
	})
	<-ended
	loop.Close()
}
