package witness

import (
	"errors"
	"os"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func open(t *testing.T, dataDir string) *Witness { return openAs(t, dataDir, 0) }

func openAs(t *testing.T, dataDir string, member Member) *Witness {
	t.Helper()
	w, err := Open(dataDir, member)
	if errors.Is(err, ErrUnavailable) {
		needs.Missing(t, err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = w.Close() // the test may have closed it
		if err := Remove(dataDir); err != nil {
			t.Error(err)
		}
	})
	return w
}

func fill(w *Witness) {
	w.SetWALStart(1)
	w.SetWALEnd(2)
	w.SetShard(0, Record{Proven, 3, 4})
	w.SetShard(cluster.MaxShards-1, Record{Unproven, 5, 6})
}

func contents(w *Witness) (c [6]uint64) {
	c[0], c[1] = w.WAL()
	if r := w.Shard(0); r.Standing == Proven {
		c[2], c[3] = r.RaftID, r.Seq
	}
	if r := w.Shard(cluster.MaxShards - 1); r.Standing == Unproven {
		c[4], c[5] = r.RaftID, r.Seq
	}
	return c
}

func TestAWitnessBelongsToOneFolderAndOutlivesItsProcess(t *testing.T) {
	dir := t.TempDir()
	fill(open(t, dir))
	t.Chdir(dir)
	if got := contents(open(t, ".")); got != [6]uint64{1, 2, 3, 4, 5, 6} {
		t.Errorf("reopened: %v", got)
	}
	if got := contents(open(t, t.TempDir())); got != [6]uint64{} {
		t.Errorf("another folder: %v", got)
	}
	if err := Remove(dir); err != nil {
		t.Fatal(err)
	}
	if got := contents(open(t, dir)); got != [6]uint64{} {
		t.Errorf("removed: %v", got)
	}
}

func TestAMemberHasOneWitness(t *testing.T) {
	first, second, third := t.TempDir(), t.TempDir(), t.TempDir()
	member := MemberOf(first, 1)
	w := openAs(t, first, member)
	fill(w)
	if _, err := Open(second, member); !errors.Is(err, ErrRunning) {
		t.Errorf("while it runs from another folder: %v", err)
	}
	must.Succeed(t, w.Close())
	w = openAs(t, second, member)
	if got := contents(w); got != [6]uint64{1, 2, 3, 4, 5, 6} {
		t.Errorf("after a move: %v", got)
	}
	must.Succeed(t, errors.Join(w.Close(), open(t, third).Bind(member)))
	if got := contents(open(t, second)); got != [6]uint64{} {
		t.Errorf("after it began anew in an empty folder: %v", got)
	}
	fill(open(t, third))
	if got := contents(openAs(t, third, MemberOf(first, 2))); got != [6]uint64{} {
		t.Errorf("another member at the same path: %v", got)
	}
}

func TestClearing(t *testing.T) {
	w := InMemory()
	fill(w)
	w.SetStanding(0, Unknown)
	if contents(w) != [6]uint64{1, 2, 0, 0, 5, 6} {
		t.Errorf("one shard: %v", contents(w))
	}
	w.Clear()
	if contents(w) != [6]uint64{} {
		t.Errorf("all: %v", contents(w))
	}
}

func TestDistrustNeverImprovesAStanding(t *testing.T) {
	for lost, want := range map[bool][4]Standing{false: {Unknown, Unproven, Unproven, Lost}, true: {Unknown, Lost, Lost, Lost}} {
		w := InMemory()
		for standing := range Lost + 1 {
			w.SetStanding(uint16(standing), standing)
		}
		w.Distrust(lost)
		for was, standing := range want {
			if got := w.Shard(uint16(was)).Standing; got != standing {
				t.Errorf("with lost %v, standing %d became %d", lost, was, got)
			}
		}
	}
}

func TestTheAppliedIndexGoesWithItsRecord(t *testing.T) {
	w := InMemory()
	for name, change := range map[string]func(){
		"cleared": func() { w.SetStanding(7, Unknown) }, "another id": func() { w.SetShard(7, Record{Unproven, 4, 1}) },
		"all cleared": w.Clear, "distrusted": func() { w.Distrust(false) },
	} {
		w.SetShard(7, Record{Proven, 3, 1})
		w.SetApplied(7, 9)
		w.SetShard(7, Record{Proven, 3, 2})
		kept := w.Applied(7)
		if change(); kept != 9 || w.Applied(7) != 0 {
			t.Errorf("%s: %d and then %d", name, kept, w.Applied(7))
		}
	}
}

func TestBuffersOutliveTheProcessAndTakeOnlyThePagesThatTheyNeed(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	for i, buffer := range w.Buffers() {
		buffer.Grow(1)[0] = byte(1 + i)
	}
	if stat, err := statPrivate(w.file); err != nil || stat.Blocks*512 > BufferSize/2 {
		t.Errorf("%d blocks; %v", stat.Blocks, err)
	}
	for i, buffer := range open(t, dir).Buffers() {
		if memory := buffer.Grow(2 * BufferSize); len(memory) != BufferSize || memory[0] != byte(1+i) {
			t.Errorf("buffer %d has %d bytes, and starts with %d", i, len(memory), memory[0])
		}
	}
}

func TestABufferThatCantGrowHandsOutNoHole(t *testing.T) {
	w := open(t, t.TempDir())
	buffer := w.Buffers()[0]
	before := buffer.Grow(1)
	must.Succeed(t, w.Close()) // writes now fail, as they would in a full folder
	if after := buffer.Grow(BufferSize); cap(after) != len(before) {
		t.Errorf("%d bytes became %d", len(before), cap(after))
	}
}

func TestAnotherVersionReadsAsEmpty(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	fill(w)
	w.memory.magic.Add(1)
	if got := contents(open(t, dir)); got != [6]uint64{} {
		t.Error(got)
	}
}

func TestAFileOpenToOthersIsRefused(t *testing.T) {
	dir := t.TempDir()
	if err := os.Chmod(open(t, dir).file.Name(), 0o666); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, 0); err == nil {
		t.Error("opened it")
	}
}
