package sim

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

const logOfShard0 = dataDir + "/shards/0/log"

// watchLog returns a check that the log has been mended, and not made anew.
func (m *machine) watchLog(t *testing.T) (expectMendedInPlace func()) {
	givenUp := false
	var watch func()
	watch = func() {
		names, _ := m.disk.List(dataDir + "/shards/0")
		givenUp = givenUp || slices.Contains(names, string(files.SetAsideFolder))
		m.w.After(5*time.Millisecond, watch)
	}
	watch()
	return func() {
		t.Helper()
		if givenUp {
			t.Error("the whole log was given up")
		}
		must.Succeed(t, m.readLog())
	}
}

func TestDamageThatAnErasureFindsIsMendedInPlace(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"all up", "all up, swept", "one down", "one down, swept"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, holders, bringBack := beforeAMend(t, 3)
			giver, damaged := holders[0], holders[1]
			if strings.HasPrefix(name, "all up") {
				bringBack()
				x.awaitHealth("before the erasure")
			}
			expectMendedInPlace := damaged.watchLog(t)
			damaged.damageLogAt(t, x.card.Append(nil))
			x.holdSweeps(true)
			x.erase()
			if strings.HasSuffix(name, "swept") {
				giver.config.LongJob.Held = false
				holders[2].config.LongJob.Held = false
				x.mustAwait("the giver's sweep", func() bool { return giver.node.Replica(0).Erasures().Swept == 1 })
			}
			x.Run(time.Second)
			damaged.config.LongJob.Held = false
			x.Run(2 * time.Second)
			x.holdSweeps(false)
			if x.RunUntil(func() bool { return !damaged.serves() && !holders[2].up() }, 10*time.Second) {
				t.Error("the replica left service though it was needed")
			}
			for range 20 {
				x.expect("after the mend", 0, 3, 1)
			}
			bringBack()
			x.expectMended()
			expectMendedInPlace()
		})
	}
}

func TestAnAmendmentThatMeetsDamageGivesUpTheNodesTurn(t *testing.T) {
	t.Parallel()
	x, holders, bringBack := beforeAMend(t, 3)
	damaged := holders[1]
	letMend := x.network.hinderKind(hindrance{kind: copyingMessage})
	damaged.damageLogAt(t, x.card.Append(nil))
	x.erase()
	x.mustAwait("the damage", func() bool { return damaged.foundDamage })
	if x.Run(time.Second); damaged.config.LongJob.Held {
		t.Error("the node's other shards can neither amend nor sweep")
	}
	letMend()
	bringBack()
	x.expectMended()
}

func TestAMendOutlastsAPassingError(t *testing.T) {
	t.Parallel()
	w, _ := packedWorld(t)
	m := w.machines[0]
	expectMendedInPlace := m.watchLog(t)
	m.damageLog(t)
	m.findDamage(t)
	undo := m.failReads(t, m.disk.Files(logOfShard0)[0], syscall.ENOMEM)
	w.Run(10 * time.Second)
	undo()
	w.awaitHealth("after the mend")
	expectMendedInPlace()
}

func TestAMendWaitsForRoom(t *testing.T) {
	t.Parallel()
	w, _ := packedWorld(t)
	m := w.machines[0]
	expectMendedInPlace, damaged := m.watchLog(t), m.disk.Files(logOfShard0)[0]
	m.disk.SetFree(space.Floor)
	w.Run(2 * time.Second)
	m.damageLog(t)
	m.findDamage(t)
	if w.Run(10 * time.Second); m.disk.Files(logOfShard0)[0] != damaged {
		t.Error("the mend took the room that is left to the logs")
	}
	m.disk.SetFree(10 * space.Reserve)
	w.awaitHealth("after the mend")
	expectMendedInPlace()
}

func TestWorkThatMetDamageGoesOnAfterAMendThoughTheReplicaIsNeeded(t *testing.T) {
	t.Parallel()
	w, payment := packedWorld(t)
	m := w.machines[0]
	kill(m)() // a new process has no old entry in memory
	w.awaitHealth("after a restart")
	defer kill(w.machines[2])()
	m.damageLogAt(t, w.hash("card", 5).Append(nil))
	for n := range 10 {
		w.traffic.exchange(payment(n))
	}
	w.Run(5 * time.Second)
	ended := errors.New("it never ended")
	m.node.Replica(0).Recompute(func(err error) { ended = err })
	if w.Run(3 * time.Second); !m.foundDamage || ended != nil {
		t.Errorf("the retries found the damage: %v; the recompute gave: %v", m.foundDamage, ended)
	}
}

func TestALogIsMendedWhileItIsPacked(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, RecomputeEvery: 300 * time.Millisecond, LogFile: 16 << 10})
	found := 0
	for round := range 16 {
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
		w.Run(time.Second)
		m := pick(w, w.machines...)
		expectMendedInPlace := m.watchLog(t)
		full := slices.DeleteFunc(m.disk.Files(logOfShard0), func(path string) bool {
			return !slices.Contains([]string{".log", ".sealed", ".segment"}, filepath.Ext(path))
		})
		path := pick(w, pick(w, full[:len(full)-2]...), full[len(full)-3])
		at := w.rng.Int64N(int64(len(readAll(m.disk, path))))
		if round >= 12 { // a read meets few of the random flips, and on many seeds none
			path, at = full[round], frame.HeaderSize // an old segment's first block
		}
		must.Succeed(t, m.disk.FlipByte(path, at))
		if errors.Is(m.readLog(), vfs.ErrDamaged) {
			found++
		}
		w.Run(2 * time.Second)
		w.awaitHealth("after a flipped byte")
		expectMendedInPlace()
	}
	if found == 0 || w.segments() == 0 {
		t.Errorf("%d flips were found, beside %d segments", found, w.segments())
	}
}
