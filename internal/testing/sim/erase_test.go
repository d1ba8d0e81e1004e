package sim

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/needs"
)

// exchange sends an event, or a read if it has no id, that the ledger doesn't know of.
func (tr *traffic) exchange(b *event.Builder, head event.Head) []answer.Value {
	r, done, c := new(request), false, newCaller(tr.world)
	c.host.SetClockOffset(tr.leapt)
	r.Map, r.Write, r.Timeout, r.Done = tr.newestMap(), head.ID != "", 5*time.Second, func() { done = true }
	tr.encode(r, b, head)
	c.coordinator.Submit(&r.Call)
	tr.RunUntil(func() bool { return done }, recoverWithin)
	if r.Write && r.Outcome != answer.Stored {
		tr.broke("event %s was %s", head.ID, r.Outcome)
	}
	return r.featureValues()
}

// eachSeed runs a test on a share of the seeds, and reports what its world found broken.
func eachSeed(t *testing.T, share uint64, defs func() *feature.Set, test func(*world)) {
	needs.FullRun(t)
	for seed := *first; seed < *first+max(*seeds/share, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(told(Options{Seed: seed, Seats: 3, Moves: seed%3 == 0, Features: seed%4 == 0}), defs())
			if w.awaitHealth("starting") {
				test(w)
			}
			if len(w.report.Broken) > 0 {
				t.Error(w.report.Broken)
			}
		})
	}
}

func usualFeatures() *feature.Set { return features(feature.Hour, feature.DefaultIDMemory) }

// An erasure is a card that is also a distinct member of its device, which a bystander uses too.
type erasure struct {
	*world
	card, bystander event.Hash
	began           int64
	tombstone       event.Tombstone
}

func (x *erasure) payment(card event.Hash, amount int64) (*event.Builder, event.Head) {
	b := new(event.Builder)
	b.SetIdentifier(0, card)
	b.SetIdentifier(1, x.hash("shared device"))
	b.SetIdentifier(memberField, card)
	b.SetInteger(amountField, amount)
	return b, event.Head{ID: fmt.Sprint("payment ", amount), Time: x.began, Version: 1}
}

// erasing stands for a value that must be flagged.
const erasing = -1

var flaggedErasing = answer.Value{Status: answer.Unavailable, Reason: answer.Erasing}

// figures returns the card's spend, the device's spend and the device's members.
func (x *erasure) figures() []answer.Value {
	b, _ := x.payment(x.card, 0)
	v := x.traffic.exchange(b, event.Head{})
	return []answer.Value{v[spend], v[featuresPerKey+spend], v[featuresPerKey+members]}
}

func (x *erasure) expectRightOrFlagged(when string, wanted ...int64) {
	for i, got := range x.figures() {
		if got != flaggedErasing && got != (answer.Value{Status: answer.OK, Value: wanted[i]}) {
			x.broke("%s, figure %d is %+v, want %d", when, i, got, wanted[i])
		}
	}
}

// expectSpends lets only the members be flagged.
func (x *erasure) expectSpends(when string, cardSpend, deviceSpend, deviceMembers int64) {
	x.expectRightOrFlagged(when, cardSpend, deviceSpend, deviceMembers)
	if spends := x.figures()[:2]; slices.Contains(spends, flaggedErasing) {
		x.broke("%s, a spend is flagged: %+v", when, spends)
	}
}

func (w *world) holdSweeps(held bool) {
	for _, m := range w.machines {
		m.config.LongJob.Held = held
	}
}

func (x *erasure) expect(when string, cardSpend, deviceSpend, deviceMembers int64) {
	got := x.figures()
	for i, want := range []int64{cardSpend, deviceSpend, deviceMembers} {
		wanted := answer.Value{Status: answer.OK, Value: want}
		if want == erasing {
			wanted = flaggedErasing
		}
		if got[i] != wanted {
			x.broke("%s, figure %d is %+v, want %d", when, i, got[i], want)
		}
	}
}

// erase proposes the tombstone until the map has it.
func (x *erasure) erase() {
	if x.newestMap().Tombstones.Len() > 0 {
		return
	}
	x.operator.changeMap(func(next *cluster.Map) {
		next.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(x.tombstone)))
	})
	x.After(200*time.Millisecond, x.erase)
}

func (x *erasure) awaitOffDisk() {
	swept := func(m *machine) bool {
		m.start()
		if !m.up() {
			return false
		}
		status := m.node.Status()
		return status.ErasuresOffDisk() == max(x.newestMap().Erased.Count, 1)
	}
	if !x.await(func() bool { return x.everyMachine(swept) }) {
		x.broke("the erasure never ended")
		x.noteStatus()
	}
}

// holders lists the files, and the logs as they read once uncompressed, that have an identifier's hash.
func (w *world) holders(identifier event.Hash) (paths []string) {
	for _, m := range w.machines {
		disk := m.disk.Clone()
		for _, path := range disk.Files(dataDir) {
			data := readAll(disk, path)
			if filepath.Base(path) == "MANIFEST" && filepath.Base(filepath.Dir(path)) == "log" {
				data = w.readLog(disk.Clone(), filepath.Dir(path))
			}
			if bytes.Contains(data, identifier.Append(nil)) {
				paths = append(paths, fmt.Sprint("n", m.id, path))
			}
		}
	}
	return paths
}

func readAll(disk vfs.FS, path string) (data []byte) {
	_ = vfs.With(disk, path, func(f vfs.File) error {
		size, _ := f.Size()
		data = make([]byte, size)
		_, err := f.ReadAt(data, 0)
		return err
	})
	return data
}

// readLog returns what it can of a log that may have a flipped byte.
func (w *world) readLog(disk vfs.FS, dir string) (data []byte) {
	if log, err := w.openLog(disk, dir); err == nil {
		_ = log.Scan(log.First(), log.Last(), func(e shardlog.Entry) error { data = append(data, e.Data...); return nil })
	}
	return data
}

func (x *erasure) expectGone(when string) {
	if paths := x.holders(x.card); paths != nil {
		x.broke("%s, the hash is in %v", when, paths)
	}
}

func newErasure(w *world) *erasure {
	x := &erasure{world: w, card: w.hash("erased card"), bystander: w.hash("bystander"), began: w.Wall()}
	x.tombstone = event.Tombstone{Mark: w.hasher.Marker().Mark(x.card), At: x.began + 1}
	for amount := int64(1); amount <= 16; amount *= 2 {
		x.traffic.exchange(x.payment(x.card, amount))
		x.Run(x.upTo(time.Second))
	}
	x.traffic.exchange(x.payment(x.bystander, 32))
	x.expect("before the erasure", 31, 63, 2)
	if x.holders(x.card) == nil {
		x.broke("the search doesn't find a hash that is there")
	}
	return x
}

func TestAnErasureOutlastsFaultsAndReplays(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, usualFeatures, func(w *world) {
		x := newErasure(w)
		w.After(w.upTo(faultsFor), x.erase)
		w.saboteur.runFaults()
		w.awaitHealth("after the faults")
		w.operator.awaitRollout()
		x.awaitOffDisk()
		w.examiner.heal()
		w.gentle = false // a late import's read may still be avoiding nodes
		x.awaitOffDisk() // the audit may have found a flipped byte
		x.expect("after the erasure", 0, 63, 1)
		x.expectGone("after the erasure")

		x.traffic.exchange(x.payment(x.card, 1))
		x.traffic.exchange(x.payment(x.card, 64))
		b, head := x.payment(x.card, 128)
		imported := false
		w.machines[0].node.StartImport([][]byte{b.Append(nil, w.hasher, head)}, func(err error) { imported = err == nil })
		w.mustAwait("the import", func() bool { return imported })
		x.expect("after a replay", 0, 255, 1)
		x.expectGone("after a replay")

		b, head = x.payment(x.card, 256)
		head.Time = w.Wall()
		if v := x.traffic.exchange(b, head); v[attempts].Value != 1 {
			w.broke("a new event counts %+v", v[attempts])
		}
		w.examiner.heal()
		x.expect("after a new event", 256, 511, 2)
	})
}

func TestAnErasedKeyStartsAfreshBeforeItIsSwept(t *testing.T) {
	eachSeed(t, 15, usualFeatures, func(w *world) {
		x := newErasure(w)
		w.holdSweeps(true)
		x.erase()
		w.Run(3 * time.Second)
		x.expectSpends("before the sweep", 0, 63, 1)
		b, head := x.payment(x.card, 64)
		head.Time = w.Wall()
		x.traffic.exchange(b, head)
		x.expectSpends("after a new event", 64, 127, 2)
		for _, m := range w.machines {
			m.cutPower()
		}
		w.awaitHealth("after a power cut")
		x.expectSpends("after a power cut", 64, 127, 2)
		x.awaitOffDisk()
		x.expect("after the sweep", 64, 127, 2)
		w.examiner.heal()
	})
}

// growDevice gives the card's device more events, which change none of its figures.
func (x *erasure) growDevice(events int64) {
	for i := range events {
		b, head := x.payment(x.bystander, 0)
		head.ID = fmt.Sprint("free ", i)
		x.traffic.exchange(b, head)
	}
}

// eraseWithoutSweeping puts the erasure into effect while the batch views hold every event.
func (x *erasure) eraseWithoutSweeping() {
	x.recomputeAll()
	x.holdSweeps(true)
	x.erase()
	x.mustAwait("the erasure", x.inEffect)
}

func TestAnErasureFromOneFieldLeavesTheOthers(t *testing.T) {
	t.Parallel()
	for _, events := range []int64{0, 40} { // a small device, and a large one
		eachSeed(t, 10, usualFeatures, func(w *world) {
			x := newErasure(w)
			x.tombstone.Mark = w.hasher.Marker().MarkIn(w.newestMap().Features.Fields[memberField].Name, x.card)
			x.growDevice(events)
			x.eraseWithoutSweeping()
			x.expect("before the sweep", 31, 63, erasing)
			w.holdSweeps(false)
			for _, m := range w.machines {
				m.cutPower()
			}
			w.awaitHealth("after a power cut")
			x.awaitOffDisk()
			x.expect("after the sweep", 31, 63, 1)
		})
	}
}

// recomputeAll moves what the live views have to the batch views.
func (w *world) recomputeAll() {
	w.Run(time.Second)
	if err := w.examiner.audit(); err != nil {
		w.broke("audit: %v", err)
	}
}

func TestEveryOKValueIsRightThroughoutASweep(t *testing.T) {
	t.Parallel()
	eachSeed(t, 2, usualFeatures, func(w *world) {
		x := newErasure(w)
		early, head := x.payment(x.card, 64)
		head.Time = w.Wall() + 50*feature.Second
		x.traffic.exchange(early, head)
		if w.chance(0.5) {
			w.recomputeAll()
		}
		x.erase()
		w.mustAwait("the erasure", x.inEffect)
		for range 100 {
			if w.chance(0.2) {
				x.traffic.exchange(early, head)
			}
			x.expectRightOrFlagged("during the sweep", 64, 127, 2)
			w.Run(w.upTo(60 * time.Millisecond))
		}
		x.awaitOffDisk()
		x.expect("after the sweep", 64, 127, 2)
		if v := x.traffic.exchange(x.payment(x.card, 1)); v[featuresPerKey+members].Value != 2 {
			w.broke("an old event's reply counts the member twice: %+v", v[featuresPerKey+members])
		}
	})
}

// Only the log brings these copies, so no read examines the key before a recompute has joined its two hashes.
func TestEventsThatAreImportedAgainDuringASweepCountOnce(t *testing.T) {
	t.Parallel()
	eachSeed(t, 1, usualFeatures, func(w *world) {
		x := newErasure(w)
		const events = 100 // a busy key, whose copies the stream resolves without waiting for a read
		var early [][]byte
		for i := range events {
			b, head := x.payment(x.card, 64)
			head.ID, head.Time = fmt.Sprint("early ", i), w.Wall()+50*feature.Second
			x.traffic.exchange(b, head)
			early = append(early, b.Append(nil, w.hasher, head))
		}
		w.holdSweeps(true)
		for _, m := range w.machines {
			m.host.Hold(host.Batch)
		}
		x.erase()
		w.mustAwait("the erasure", x.inEffect)
		w.Run(time.Second)
		imported := false
		w.machines[0].node.StartImport(early, func(err error) { imported = err == nil })
		w.mustAwait("the import", func() bool { return imported })
		w.Run(2 * time.Second)
		for _, m := range w.machines {
			m.host.Release(host.Batch)
		}
		w.Run(time.Second)
		x.expectRightOrFlagged("after the recompute", events*64, events*64+63, 2)
	})
}

func (x *erasure) inEffect() bool {
	return x.everyMachine(func(m *machine) bool {
		return !slices.ContainsFunc(m.node.Status().Shards, func(s replica.Status) bool {
			return s.Shard != cluster.Control && s.Erasures.Logged == 0
		})
	})
}

func TestASweepFlagsOnlyTheKeysThatHaveTheErasedMember(t *testing.T) {
	t.Parallel()
	for _, events := range []int64{2, 40} {
		eachSeed(t, 10, usualFeatures, func(w *world) {
			x := newErasure(w)
			onOtherDevice := func(amount int64) (*event.Builder, event.Head) {
				b, head := x.payment(x.bystander, amount)
				b.SetIdentifier(1, w.hash("other device"))
				return b, head
			}
			for i := range events {
				x.traffic.exchange(onOtherDevice(1000 + i))
			}
			x.growDevice(events)
			x.eraseWithoutSweeping()
			x.expect("before the sweep", 0, 63, erasing)
			if v := x.traffic.exchange(onOtherDevice(999))[featuresPerKey+members]; v != (answer.Value{Status: answer.OK, Value: 1}) {
				w.broke("a device that never saw the card has the members %+v", v)
			}
			w.holdSweeps(false)
			x.awaitOffDisk()
			x.expect("after the sweep", 0, 63, 1)
		})
	}
}

// sendAgain sends a payment's id with another time, as a caller does who gave it none.
func (x *erasure) sendAgain(amount int64) []answer.Value {
	b, head := x.payment(x.card, amount)
	head.Time = x.Wall()
	return x.traffic.exchange(b, head)
}

func TestAnErasedEventThatIsSentAgainWithoutItsTimeStaysErased(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, usualFeatures, func(w *world) {
		x := newErasure(w)
		x.eraseWithoutSweeping()
		if v := x.sendAgain(1); v[spend] != flaggedErasing || v[featuresPerKey+spend] != (answer.Value{Status: answer.OK, Value: 63}) {
			w.broke("the reply to it has %+v", v)
		}
		x.expectSpends("before the sweep", 0, 63, 1)
		w.holdSweeps(false)
		x.awaitOffDisk()
		for _, m := range w.machines {
			m.cutPower()
		}
		w.awaitHealth("after a power cut")
		for range 6 { // more copies than the runs list under an id
			x.sendAgain(1)
		}
		x.sendAgain(2)
		w.examiner.heal()
		x.expect("after the sweep", 0, 63, 1)
		x.expectGone("after the sweep")

		for range 2 {
			if v := x.sendAgain(64); v[spend] != (answer.Value{Status: answer.OK, Value: 64}) {
				w.broke("a new event's reply has %+v", v[spend])
			}
		}
		x.expect("after a new event", 64, 127, 2)
	})
}

func TestOneShardTellsOfAReplayButNotOfANewEventWhileTheOtherIsDown(t *testing.T) {
	w := calmWorld(t, 6, 2)
	x := newErasure(w)
	x.erase()
	x.awaitOffDisk()
	layout := w.newestMap()
	w.gentle = false
	for _, id := range x.homeSeats(t)[:2] {
		w.machines[id-1].kill()
	}
	w.Run(2 * time.Second)
	send := func(amount int64, deviceSpend answer.Value, outcome answer.Outcome) {
		r, done := new(request), false
		b, head := x.payment(x.card, amount)
		r.Map, r.Write, r.Timeout, r.Done, head.Time = layout, true, time.Second, func() { done = true }, w.Wall()
		w.traffic.encode(r, b, head)
		newCaller(w).coordinator.Submit(&r.Call)
		w.mustAwait("the answer", func() bool { return done })
		if got := r.Values.At(featuresPerKey + spend); r.Outcome != outcome || got.Status != deviceSpend.Status || got.Value != deviceSpend.Value {
			t.Errorf("payment %d is %s, and its device has %+v", amount, r.Outcome, got)
		}
	}
	send(1, answer.Value{Status: answer.OK, Value: 63}, answer.Stored) // without the card, it doesn't need the card's shard
	// The other shard may have the only copy of any id.
	send(64, answer.Value{Status: answer.Stale, Value: 127}, answer.Refused)
	w.awaitHealth("after the outage")
	w.examiner.heal()
	x.expect("after the outage", 0, 63, 1)
	send(64, answer.Value{Status: answer.OK, Value: 127}, answer.Stored)
	x.expect("after the retry", 64, 127, 2)
}

// A leader sends a new member the end of its log from memory, where the entries are as they were proposed.
func TestARebuiltNodeIsNotSentAnErasedIdentifier(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		x := newErasure(calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1, LogTail: 1 << 20}))
		x.erase()
		x.awaitOffDisk()
		x.machines[0].cutPower()
		x.machines[0].wipe()
		x.machines[0].debts = nil
		x.machines[0].start()
		for range 500 {
			x.Run(10 * time.Millisecond)
			x.expectGone("while a node is rebuilt")
		}
		x.awaitHealth("after the rebuild")
	}
}
