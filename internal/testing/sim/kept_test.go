package sim

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/testing/must"
)

// These scenarios forfeit no event, so the final check requires every one that was acknowledged.

// loseOnlyCopy has shard 0 go on without its third holder, whose log has some groups of events that the others have lost.
func (w *world) loseOnlyCopy() (absent *machine, lost []*group) {
	seats := w.newestMap().Shards[0].Seats
	survivor, emptied := w.machines[seats[0]-1], w.machines[seats[1]-1]
	absent = w.machines[seats[2]-1]
	w.Run(longestRequest)
	survivor.kill()
	first := len(w.ledger.groups)
	w.saboteur.leap(0)
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.Run(2*time.Second + longestRequest)
	w.saboteur.leap(0)
	absent.kill()
	emptied.kill()
	survivor.start()
	w.operator.accept(survivor, emptied)
	return absent, slices.Clone(w.ledger.groups[first:])
}

func oneShard(t *testing.T, nodes int) *world {
	t.Helper()
	return settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: 1, Risks: true})
}

func settledWorldOf(t *testing.T, options Options) *world {
	t.Helper()
	w := calmWorldOf(t, options)
	w.gentle = false
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.saboteur.settle()
	return w
}

func TestALogThatDiffersIsHandedBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := settledWorldOf(t, Options{Seed: seed, Seats: 3, Shards: 1, Risks: true})
		for range 2 {
			absent, _ := w.loseOnlyCopy()
			absent.start()
			w.mustAwait("the keeping of its log", func() bool { return w.RunUntil(absent.keepsEvents, time.Second) })
			w.Run(w.upTo(time.Second))
			absent.cutPower()
			w.bringAllBack()
			w.awaitHandBacks()
		}
	}
}

func TestALogThatDiffersIsHandedBackThoughItsSeatHasMoved(t *testing.T) {
	t.Parallel()
	for name, returnsFirst := range map[string]bool{"after its return": true, "in its absence": false} {
		t.Run(name, func(t *testing.T) {
			w := oneShard(t, 4)
			absent, _ := w.loseOnlyCopy()
			letHandBack := w.network.hinderKind(hindrance{kind: offerMessage, from: absent})
			if returnsFirst {
				w.bringAllBack()
			}
			w.operator.changeMap(func(next *cluster.Map) { next.Node(absent.id).Leaving = cluster.Draining })
			w.mustAwait("the move", func() bool { return !slices.Contains(w.newestMap().Shards[0].Nodes(), absent.id) })
			w.bringAllBack()
			if w.Run(3 * time.Second); absent.node.Replica(0) != nil || !absent.keepsEvents() {
				t.Errorf("want a kept log and no replica, but the node has %v", absent.disk.Files(dataDir+"/shards"))
			}
			letHandBack()
			w.awaitHandBacks()
		})
	}
}

func TestAnErasureTakesOnlyItsIdentifiersFromAKeptLog(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	_, lost := w.loseOnlyCopy()
	w.operator.mustErase(lost[0])
	w.bringAllBack()
	w.operator.awaitErasures()
	if found := w.holders(w.hash(0, lost[0].number, 0)); found != nil {
		t.Errorf("the erasure has ended, and the card is in %v", found)
	}
}

func TestANodeThatMissedAShrinkHandsBackTheRetiredShardsEvents(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 2, Reshards: true, Risks: true})
	bystander, behind := w.machines[3], w.machines[2]
	w.operator.changeMap(func(next *cluster.Map) { next.Node(bystander.id).Leaving = cluster.Draining })
	w.mustAwait("the moves", func() bool { return len(bystander.node.Status().Shards) == 0 })
	w.saboteur.settle()
	behind.kill()
	w.operator.fixShards(1)
	w.mustAwait("the shrink", func() bool { return len(w.newestMap().Shards) == 1 && w.resharded() })
	w.saboteur.loseDisks(w.machines[:2]...)
	behind.start()
	w.operator.accept(behind)
	for _, g := range w.ledger.groups {
		w.spends(w.callers[0], g)
	}
	w.awaitHandBacks()
}

func TestTheSoundPartOfADamagedLastLogIsHandedBack(t *testing.T) {
	t.Parallel()
	for _, inActiveFile := range []bool{false, true} {
		w := oneShard(t, 3)
		last := w.machines[0]
		for _, m := range w.machines {
			m.kill()
		}
		path := dataDir + "/shards/0/log/MANIFEST"
		if inActiveFile {
			path = last.appendIdleBatches(t)
		}
		must.Succeed(t, last.disk.FlipByte(path, 20))
		last.start()
		w.operator.accept(last, w.machines[1:]...)
		w.awaitHandBacks()
	}
}

// appendIdleBatches gives a stopped machine's log an active file without events, and returns its path.
func (m *machine) appendIdleBatches(t *testing.T) string {
	t.Helper()
	const dir = dataDir + "/shards/0/log"
	log, err := shardlog.Open(m.disk, dir, shardlog.Options{Codec: columns.New(m.w.hasher)})
	must.Succeed(t, err)
	number, err := log.Roll()
	must.Succeed(t, err)
	for range 2 {
		must.Succeed(t, log.Append(nil, log.State()))
	}
	must.Succeed(t, log.Close())
	return fmt.Sprintf("%s/%016x.log", dir, number)
}

func TestADamagedLogMakesRoomBeforeItsReplicaServesAgain(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	m := w.machines[0]
	m.kill()
	w.Run(3 * time.Second)
	must.Succeed(t, m.disk.FlipByte(dataDir+"/shards/0/log/MANIFEST", 20))
	release := w.network.hinderKind(hindrance{kind: message.RaftKind, to: m})
	m.start()
	w.Run(10 * time.Second)
	manifests := slices.DeleteFunc(m.disk.Files(dataDir+"/shards"), func(path string) bool {
		return filepath.Base(path) != "MANIFEST" || strings.Contains(path, "control")
	})
	if len(manifests) != 1 || m.serves() {
		t.Errorf("the node has %v, and serves: %v", manifests, m.serves())
	}
	release()
}
