package counts_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/must"
	"example.com/velocity/internal/request/snapshot"
)

const devices = 2

// ages straddle every window and the id memory.
var ages = []int64{
	-feature.Minute, 0, 0, 0, 0, 1, 999, 30 * feature.Second, feature.Minute, 61 * feature.Second, 5 * feature.Minute,
	10 * feature.Minute, feature.Hour, 13 * feature.Hour, feature.Day, feature.Day + 1, 26 * feature.Hour, 2 * feature.Day,
	7 * feature.Day, 31 * feature.Day,
}

// drawAuth returns a new event, a retry, or a copy that differs. It takes ages from the first ageKinds.
func drawAuth(t *rapid.T, now int64, sent []auth, ageKinds int) auth {
	a := auth{
		id: len(sent), device: rapid.IntRange(0, devices-1).Draw(t, "device"), card: rapid.IntRange(0, 5).Draw(t, "card"),
		time: now - rapid.SampledFrom(ages[:ageKinds]).Draw(t, "age"), amount: rapid.Int64Range(-3, 3).Draw(t, "amount"),
		declined: rapid.Bool().Draw(t, "declined"),
	}
	if len(sent) == 0 {
		return a
	}
	earlier := sent[len(sent)-1-rapid.IntRange(0, len(sent)-1).Draw(t, "earlier")]
	switch rapid.SampledFrom([]string{"new", "differs", "new", "retry", "restamped", "same time"}).Draw(t, "copy") {
	case "retry":
		earlier.sender = event.Sender(rapid.IntRange(0, 3).Draw(t, "sender"))
		return earlier
	case "restamped":
		earlier.time = a.time
		return earlier
	case "same time":
		a.id, a.device, a.time = earlier.id, earlier.device, earlier.time
	case "differs":
		a.id, a.device = earlier.id, earlier.device
	}
	return a
}

func (sh *shard) drawReplica(t *rapid.T) *replica {
	tuning := counts.Tuning{
		BusyAfter: rapid.IntRange(1, 12).Draw(t, "busy"), SmallLimit: rapid.IntRange(1, 30).Draw(t, "small"),
		MaxList: rapid.SampledFrom([]int{0, 4}).Draw(t, "list"), ResolveInRead: rapid.SampledFrom([]int{0, 1}).Draw(t, "resolve"),
		RecentFor: rapid.SampledFrom([]time.Duration{0, time.Millisecond}).Draw(t, "recent"), SaveAfter: time.Microsecond,
	}
	// The small budget has no cache to speak of, and takes many passes to audit or repair.
	r := sh.newReplica(tuning, rapid.SampledFrom([]int64{64 << 20, 8 << 10}).Draw(t, "memory"))
	r.disk.SetCacheMisses(rapid.SampledFrom([]float64{0, 0.3, 1}).Draw(t, "misses"))
	return r
}

// A world is three replicas of a shard, to which anything may happen at any point of their jobs.
type world struct {
	*shard
	rapid    *rapid.T
	replicas []*replica
	sent     []auth
	ageKinds int
	merges   int
}

func (w *world) anyReplica() *replica { return rapid.SampledFrom(w.replicas).Draw(w.rapid, "replica") }

func (w *world) quorum() []*replica { return rapid.Permutation(w.replicas).Draw(w.rapid, "quorum") }

// send stores a copy on some replicas, and scores it on two.
func (w *world) send() {
	a, holders := drawAuth(w.rapid, w.now, w.sent, w.ageKinds), w.quorum()
	w.sent = append(w.sent, a)
	for _, r := range holders[:rapid.IntRange(1, 3).Draw(w.rapid, "holders")] {
		r.hold(a)
	}
	w.ask(a.device, &a, holders[:2])
}

func (w *world) ask(device int, scored *auth, quorum []*replica) {
	q := question{device: device, scored: scored, since: rapid.Uint64Range(0, uint64(len(w.log))).Draw(w.rapid, "since")}
	// A settled read comes after its own event is applied.
	q.settled = rapid.IntRange(0, 3).Draw(w.rapid, "mode") == 3 &&
		(scored == nil || slices.Contains(slices.Concat(w.log[:quorum[0].Position()]...), *scored))
	lasting := w.pickFollower(&q)
	for _, q.family = range w.defs.Families {
		var replies []snapshot.Reply
		var pending []auth
		lead := quorum[0]
		for _, r := range quorum {
			if reply, status := r.tryRead(q); status == counts.Ready {
				replies = append(replies, reply)
			}
			if !q.settled {
				pending = append(pending, r.pending...)
			}
			if r.Position() > lead.Position() {
				lead = r
			}
		}
		if len(replies) < len(quorum) {
			continue
		}
		if result, fits := w.merge(q, replies...); fits {
			at, optional := lead.Stats(), []auth(nil)
			if q.follower != nil {
				at.Batch = 0 // a tape may be older than the recompute
			}
			if lasting {
				optional = w.sent // it has heard from the other replica too
			}
			w.check(q, result, at, pending, optional...)
			w.merges++
		}
	}
}

// pickFollower may have a question use tapes: through the follower of earlier questions, or through one that has no tape
// yet. The first needs a world in which each id is one event.
func (w *world) pickFollower(q *question) (lasting bool) {
	if q.settled || rapid.Bool().Draw(w.rapid, "lists") {
		return false
	}
	lasting = w.ageKinds <= 9 && rapid.IntRange(0, 5).Draw(w.rapid, "follower") > 0
	if !lasting {
		w.merger.Follower = snapshot.Follower{}
	}
	q.follower = &w.merger.Follower
	for _, family := range w.defs.Families {
		hot := snapshot.Piece{Key: family.Key(auth{device: q.device}.event()).Hi, Hot: true}
		must.Succeed(w.t, q.follower.Take(1, 0, hot.Append(nil), 0))
	}
	return lasting
}

// order logs some of a replica's pending copies, in any order. They may be in the log already.
func (w *world) order() {
	entry := rapid.Permutation(w.anyReplica().pending).Draw(w.rapid, "order")
	w.log = append(w.log, entry[:len(entry)-rapid.IntRange(0, len(entry)).Draw(w.rapid, "left")])
}

func (w *world) step() {
	r := w.anyReplica()
	switch rapid.SampledFrom([]string{
		"send", "order", "catch up", "read", "send", "apply", "recompute", "send", "order", "catch up", "read",
		"time", "hold stream", "release stream", "slow batch", "crash", "repair",
	}).Draw(w.rapid, "action") {
	case "send":
		w.send()
	case "read":
		w.ask(rapid.IntRange(0, devices-1).Draw(w.rapid, "device"), nil, w.quorum()[:rapid.IntRange(2, 3).Draw(w.rapid, "replies")])
	case "order":
		w.order()
	case "apply":
		if r.Position() < uint64(len(w.log)) {
			r.apply()
		}
	case "catch up":
		r.catchUp()
	case "recompute":
		r.Recompute(func(err error) { must.Succeed(w.t, err) })
	case "time":
		w.now += max(0, rapid.SampledFrom(ages[:w.ageKinds]).Draw(w.rapid, "passes"))
	case "hold stream":
		r.host.Hold(host.Stream)
	case "release stream":
		r.host.Release(host.Stream)
	case "slow batch":
		r.host.Delay(host.Batch, 2*time.Millisecond)
	case "crash":
		r.crash()
	case "repair":
		store := r.Store
		r.host.Go(host.Batch, func() { _ = store.Repair() }) // it refuses to run twice at once
	}
}

func TestAnyQuorumAgreesWithARecountWhateverTheViewsAreDoing(t *testing.T) {
	t.Parallel()
	merges := 0
	rapid.Check(t, func(t *rapid.T) {
		w := &world{shard: newShard(t, rapid.Uint64().Draw(t, "seed")), rapid: t}
		w.ageKinds = rapid.SampledFrom([]int{len(ages), 9, 13}).Draw(t, "ages")
		for range 3 {
			w.replicas = append(w.replicas, w.drawReplica(t))
		}
		steps := 40 * rapid.IntRange(1, 8).Draw(t, "steps")
		var next func()
		next = func() {
			w.step()
			if steps > 0 {
				steps--
				w.sim.After(time.Duration(w.sim.Rand().IntN(200))*time.Microsecond, next)
			}
		}
		w.sim.After(0, next)
		w.sim.Run(time.Second)

		for _, r := range w.replicas {
			w.log = append(w.log, r.pending)
		}
		var digests []uint64
		for _, r := range w.replicas {
			r.catchUp()
			r.checkKeys(devices)
			digests = append(digests, r.checkExact(devices))
			if pending := r.Stats().Pending; pending != 0 {
				t.Fatalf("%d copies are still pending", pending)
			}
		}
		if len(slices.Compact(digests)) != 1 {
			t.Fatalf("digests differ: %x", digests)
		}
		merges += w.merges
	})
	if merges == 0 {
		t.Fatal("no replies ever fitted")
	}
}

func TestOrderOfRowsAndRecomputesDoesNotChangeExactFigures(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var sent []auth
		ageKinds := rapid.SampledFrom([]int{len(ages), 9, 13}).Draw(t, "ages")
		for range 10 * rapid.IntRange(1, 8).Draw(t, "copies") {
			sent = append(sent, drawAuth(t, start, sent, ageKinds))
		}
		var digests [2]uint64
		for i := range digests {
			r := newShard(t, 1).drawReplica(t)
			for entry := range slices.Chunk(rapid.Permutation(sent).Draw(t, "order"), rapid.IntRange(1, 9).Draw(t, "entry")) {
				r.record(entry...)
				if rapid.Bool().Draw(t, "recompute") {
					r.recompute()
				}
			}
			r.checkKeys(devices)
			r.now += closeAfter / 2
			digests[i] = r.checkExact(devices)
		}
		if digests[0] != digests[1] {
			t.Fatalf("digests differ: %x", digests)
		}
	})
}
