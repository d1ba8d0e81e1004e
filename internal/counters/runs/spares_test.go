package runs

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A relay publishes one run after another, each in the place of the last.
type relay struct {
	*Folder
	sim     *simhost.Scheduler
	current Set
}

// keyCounts has the size of each of a relay's runs, so that spares both grow and shrink. It is indexed by Info.Through.
var keyCounts = []int{1: 10_000, 2: 700, 3: 8700, 4: 1000, 5: 13_000, 6: 10}

func newRelay(files vfs.FS) *relay {
	r := &relay{Folder: newFolder(files), sim: simhost.New(1)}
	r.Host, r.current = r.sim.NewHost(), must.Get(r.Open())
	r.KeepSpares(true)
	return r
}

func nthKey(n int) event.Hash { return event.Hash{Hi: uint64(n) << 40, Lo: uint32(n)} }

func (r *relay) publishNext() error {
	through := r.current.Through() + 1
	keys := make([]event.Hash, keyCounts[through])
	for n := range keys {
		keys[n] = nthKey(n)
	}
	run, err := writeKeys(r.Folder, Info{Through: through}, keys)
	if err == nil {
		err = r.Publish(r.current, Set{run}, 0, nil)
	}
	if err == nil {
		r.current.Release()
		r.current = Set{run}
		r.sim.Run(time.Second)
	}
	return err
}

func (r *relay) publishAll() (err error) {
	for err == nil && int(r.current.Through()) < len(keyCounts)-1 {
		err = r.publishNext()
	}
	return err
}

// wantWhole looks up enough keys to read every block.
func wantWhole(t *testing.T, set Set) {
	t.Helper()
	reader, through := set.NewReader(rules, 0), set.Through()
	for n := 0; n < keyCounts[through]; n += 100 {
		if got, err := reader.Record(Keys, nthKey(n)); err != nil || !slices.Equal(got, oneEvent) {
			t.Fatalf("key %d of run %d has the record %v: %v", n, through, got, err)
		}
	}
}

type creationCounter struct {
	vfs.FS
	created []string
}

func (c *creationCounter) Create(path string) (vfs.File, error) {
	c.created = append(c.created, path)
	return c.FS.Create(path)
}

func TestRunsAreWrittenOverTheSparesThatTheyNearlyFill(t *testing.T) {
	disk := simfs.New(1)
	files := &creationCounter{FS: disk}
	r := newRelay(files)
	for _, reuses := range []bool{false, false, true, true, true, false} {
		must.Succeed(t, r.publishNext())
		if run := r.current[0]; slices.Contains(files.created, run.path()) == reuses {
			t.Fatalf("run %d should reuse a file: %v; created: %v", run.Through, reuses, files.created)
		}
		wantWhole(t, must.Get(newFolder(disk.Clone()).Open()))
	}
	r.KeepSpares(false)
	r.sim.Run(time.Second)
	if left := disk.Files(r.Dir); len(left) != 2 || r.Files() != 1 {
		t.Fatalf("%v are left, and %d are counted", left, r.Files())
	}
}

func TestARunThatIsStillReadIsNotWrittenOver(t *testing.T) {
	r := newRelay(simfs.New(1))
	must.Succeed(t, r.publishNext())
	first := r.current.Retain()
	must.Succeed(t, r.publishAll())
	wantWhole(t, first)
}

func TestACrashAtAnyStepOfReusingFilesLeavesAWholeRun(t *testing.T) {
	for _, crash := range []func(*simfs.FS){(*simfs.FS).Restart, (*simfs.FS).Crash} {
		for steps, finished := 0, false; !finished; steps++ {
			disk := simfs.New(uint64(steps))
			r := newRelay(disk)
			disk.CrashAfter(steps)
			finished = r.publishAll() == nil
			crash(disk)
			set, err := newFolder(disk).Open()
			if published := r.current.Through(); err != nil || set.Through() < published {
				t.Fatalf("after %d steps, run %d was published, and run %d is found: %v", steps, published, set.Through(), err)
			}
			wantWhole(t, set)
			if left := disk.Files(r.Dir); len(left) != 2*len(set) {
				t.Fatalf("after %d steps, %v are left", steps, left)
			}
		}
	}
}

func TestARunWithAHardLinkIsNotWrittenOver(t *testing.T) {
	t.Chdir(t.TempDir())
	r := newRelay(vfs.OS)
	must.Succeed(t, r.publishNext())
	must.Succeed(t, os.Link(r.current[0].path(), "backup"))
	before := must.Get(os.ReadFile("backup"))
	must.Succeed(t, r.publishAll())
	if !slices.Equal(must.Get(os.ReadFile("backup")), before) {
		t.Fatal("the link's bytes have changed")
	}
}
