package writelog

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/ordering"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/wal"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

const (
	fileSize = 16 << 10
	// A testNode has replicas of the shards below movedAway.
	movedAway cluster.ShardID = 2
)

// A testNode's replicas never start, so they log nothing.
type testNode struct {
	*simhost.Scheduler
	Config
	host     *simhost.Host
	disk     *simfs.FS
	replicas []*replica.Replica
}

func newTestNode(t testing.TB) *testNode {
	t.Helper()
	layout, err := cluster.NewMap("test", "", []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 3, featurefile.Reference())
	if err != nil {
		t.Fatal(err)
	}
	layout.ID = "test"
	n := &testNode{Scheduler: simhost.New(1), disk: simfs.New(1)}
	n.Config = Config{
		Self: 1, FS: n.disk, Background: n.disk, Dir: "/wal", FileSize: fileSize, Logger: slog.New(slog.DiscardHandler),
		Map: func() *cluster.Map { return layout }, Replicas: func() []*replica.Replica { return n.replicas }, Synced: func() {}, Space: new(space.Gauge),
		Leavers: func() []*replica.Replica { return nil },
	}
	n.boot()
	return n
}

func (n *testNode) boot() {
	n.host, n.Witness, n.replicas = n.NewHost(), witness.InMemory(), nil
	n.Host, n.Folder = n.host, must.Get(trust.Open(n.host, n.disk, "/", n.Witness, n.Logger))
	for id := range movedAway {
		n.replicas = append(n.replicas, replica.New(n.host, replica.Config{Hasher: event.NewHasher(nil), Shard: id, Self: 1, Witness: n.Witness, Folder: n.Folder, Log: n.Logger}))
	}
}

// reboot returns the log as it opens after a power cut.
func (n *testNode) reboot(t *testing.T) *Log {
	t.Helper()
	n.Run(time.Second)
	n.host.Kill()
	n.disk.Crash()
	n.boot()
	j, err := Open(n.Config)
	if err != nil {
		t.Fatal(err)
	}
	return j
}

func (n *testNode) tickFor(j *Log, d time.Duration) {
	for end := n.Now() + d; n.Now() < end; n.Run(replica.TickEvery) {
		j.Tick()
	}
}

func (n *testNode) unlogged(id cluster.ShardID) []*ordering.Write {
	return slices.Collect(n.replicas[id].Path().Orderer().Writes())
}

func eventOf(id string, definitions uint32) []byte {
	return new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{ID: id, Version: definitions})
}

func writeOf(number, after uint64) *ordering.Write {
	rows := event.AppendRow(nil, event.Home, 1, eventOf("a", 1))
	return &ordering.Write{Frame: entry.Frame{ID: wire.FrameID{Coordinator: 1, Number: number}, Definitions: 1, Rows: rows}, After: after}
}

func sameWrites(got []*ordering.Write, want ...*ordering.Write) bool {
	return slices.EqualFunc(got, want, func(a, b *ordering.Write) bool {
		return a.After == b.After && bytes.Equal(a.Append(nil), b.Append(nil))
	})
}

// appendVersion1 appends an event to a record. Each share is a shard, row flags, groups and an applied index, all below 128.
func appendVersion1(record, encoded []byte, shares ...[4]byte) []byte {
	record = append(record, byte(len(shares)))
	for _, share := range shares {
		record = append(record, share[:]...)
	}
	return codec.AppendBytes(record, encoded)
}

func TestWritesReturnToTheirShardsAfterAPowerCut(t *testing.T) {
	n := newTestNode(t)
	j, first, second, other := n.reboot(t), writeOf(1, 5), writeOf(2, 6), writeOf(3, 70)
	second.Delivered = true
	j.Append(0, first)
	j.Append(1, other)
	j.Append(movedAway, writeOf(4, 1))
	j.Append(0, second)
	j.Append(0, first)
	if n.reboot(t); !sameWrites(n.unlogged(0), first, second) || !sameWrites(n.unlogged(1), other) {
		t.Errorf("the shards hold %+v and %+v", n.unlogged(0), n.unlogged(1))
	}
}

func TestARecordOfVersion1BecomesAFrameForEachShard(t *testing.T) {
	n := newTestNode(t)
	n.Map().Active = version.First
	log, _, err := wal.Open(wal.Config{
		FS: n.FS, Background: n.FS, Dir: n.Dir, Host: n.host, Witness: n.Witness, Version: 1, FileSize: fileSize,
		Synced: func(uint64) {}, Failed: func(err error) { t.Error(err) },
	}, func(int, []byte) {})
	if err != nil {
		t.Fatal(err)
	}
	const home = byte(event.Home)
	a, b := eventOf("a", 1), eventOf("b", 2)
	log.Append(appendVersion1(appendVersion1(nil, a, [4]byte{0, home, 1, 5}, [4]byte{1, 0, 6, 70}), b, [4]byte{0, 0, 2, 5}))

	later := writeOf(1, 80)
	n.reboot(t).Append(1, later)
	n.reboot(t)
	want := []*ordering.Write{
		{Frame: entry.Frame{Definitions: 2, Rows: event.AppendRow(event.AppendRow(nil, event.Home, 1, a), 0, 2, b)}, After: 5},
		{Frame: entry.Frame{Definitions: 1, Rows: event.AppendRow(nil, 0, 6, a)}, After: 70},
		later,
	}
	got := append(n.unlogged(0), n.unlogged(1)...)
	for i := range min(len(got), 2) {
		if want[i].ID = got[i].ID; got[i].ID == (wire.FrameID{}) {
			t.Errorf("frame %d has no id", i)
		}
	}
	if !sameWrites(got, want...) {
		t.Errorf("the shards hold %+v", got)
	}
}

func TestAStuckReplicaKeepsItsWritesButNotTheOthers(t *testing.T) {
	n, stuck := newTestNode(t), writeOf(1, 5)
	n.reboot(t).Append(0, stuck)
	j := n.reboot(t)
	large := writeOf(2, 1)
	large.Rows = bytes.Repeat(large.Rows, fileSize/len(large.Rows)/4)
	for range 20 {
		j.Append(movedAway, large)
		n.Run(10 * time.Millisecond)
	}
	end := j.log.End()
	if n.tickFor(j, releasePatience-time.Second); j.released != 0 {
		t.Errorf("%d bytes were released that a replica has yet to log", j.released)
	}
	if n.tickFor(j, 2*time.Second); j.released != end || j.log.End() == end {
		t.Errorf("of %d bytes %d are released, and the log ends at %d", end, j.released, j.log.End())
	}
	j.Append(movedAway, large) // the next write records the release
	if n.reboot(t); !sameWrites(n.unlogged(0), stuck) {
		t.Errorf("the stuck shard holds %+v", n.unlogged(0))
	}
}

func TestWritesThatNoReplicaWaitsForAreReleased(t *testing.T) {
	n := newTestNode(t)
	j := n.reboot(t)
	n.replicas = nil
	j.Append(0, writeOf(1, 5))
	n.tickFor(j, time.Second)
	kept := writeOf(2, 6)
	j.Append(0, kept)
	if n.reboot(t); !sameWrites(n.unlogged(0), kept) {
		t.Errorf("the shard holds %+v", n.unlogged(0))
	}
}

// FuzzRecord requires that whatever a record of either version restores is well formed, and survives being appended again.
func FuzzRecord(f *testing.F) {
	w := writeOf(1, 5)
	f.Add(false, append(appendHead(nil, 1, w.After, &w.Frame), w.Rows...))
	f.Add(true, appendVersion1(nil, eventOf("a", 1), [4]byte{0, byte(event.Home), 3, 100}, [4]byte{1, 0, 4, 7}))
	logOf := func(n *testNode) *Log { return &Log{Config: n.Config, origin: origin{labelled: true}} } // so it takes records without a mark
	f.Fuzz(func(t *testing.T, old bool, record []byte) {
		first, again, version := newTestNode(t), newTestNode(t), recordVersion
		if old {
			version = 1
		}
		_ = logOf(first).restore(version, record)
		for id := range movedAway {
			for _, w := range first.unlogged(id) {
				if err := logOf(again).restore(recordVersion, append(appendHead(nil, id, w.After, &w.Frame), w.Rows...)); err != nil {
					t.Fatalf("%+v: %v", w, err)
				}
			}
			if !sameWrites(again.unlogged(id), first.unlogged(id)...) {
				t.Fatalf("%+v became %+v", first.unlogged(id), again.unlogged(id))
			}
		}
	})
}

// stick restores writes to shard 0, has other shards' records follow, and returns where those end.
func (n *testNode) stick(j *Log, writes, rows int) (end uint64) {
	large := writeOf(0, 5)
	large.Rows = bytes.Repeat(large.Rows, rows)
	for i := range 4 * max(writes, 2*fileSize/len(large.Rows)) {
		if i < writes {
			large.ID.Number++
			n.replicas[0].Path().Restore(large.Frame, large.After)
			j.Append(0, large)
		} else {
			j.Append(movedAway, large)
		}
		n.Run(10 * time.Millisecond)
	}
	return j.log.End()
}

func (n *testNode) mustKeepOnlyTheStuck(t *testing.T, j *Log, writes int, end uint64) {
	t.Helper()
	if n.tickFor(j, 2*releasePatience); j.released < end {
		t.Errorf("of %d bytes, %d are released", end, j.released)
	}
	j.Append(movedAway, writeOf(0, 1)) // the next write records the release
	if n.reboot(t); len(n.unlogged(0)) != writes {
		t.Errorf("the stuck shard holds %d of its %d writes", len(n.unlogged(0)), writes)
	}
}

func TestAClosedReplicaKeepsWhatItAppliedButDidNotSave(t *testing.T) {
	n := newTestNode(t)
	j := n.reboot(t)
	end := n.stick(j, 2, 10)
	n.replicas[0].Path().Orderer().Logged(n.unlogged(0)[0], 6)
	n.mustKeepOnlyTheStuck(t, j, 2, end)
}

func TestAStuckReplicaMayHoldMoreThanTheLogTakesAtOnce(t *testing.T) {
	const writes = 24
	n := newTestNode(t)
	n.FileSize = 1 << 20
	j := n.reboot(t)
	n.mustKeepOnlyTheStuck(t, j, writes, n.stick(j, writes, witness.BufferSize/16/len(writeOf(0, 0).Rows)))
}

func TestRowsAreShortOnlyFromTheirClusterVersionAndComeBackWhole(t *testing.T) {
	for active, wantShort := range map[version.Cluster]bool{version.Third: false, version.Fourth: true} {
		n, w := newTestNode(t), writeOf(1, 0)
		n.Map().Active = active
		for i := range 20 {
			w.Rows = event.AppendRow(w.Rows, event.Home, 1, eventOf(fmt.Sprint("payment-", i), 1))
		}
		if size := n.reboot(t).Append(0, w); size < uint64(len(w.Rows)) != wantShort {
			t.Errorf("under version %d, %d bytes of rows took %d", active, len(w.Rows), size)
		}
		if n.reboot(t); !sameWrites(n.unlogged(0), w) {
			t.Errorf("under version %d, got %+v", active, n.unlogged(0))
		}
	}
}
