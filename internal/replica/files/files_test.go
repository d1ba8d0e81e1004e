package files

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
)

type fixture struct {
	*simhost.Scheduler
	t      *testing.T
	opener Opener
	set    *Set
}

// newFixture opens a log with so many committed entries, which take several of a replay's jobs to read.
func newFixture(t *testing.T, entries uint64) *fixture {
	f := &fixture{Scheduler: simhost.New(1), t: t}
	f.opener.Config = Config{Host: f.NewHost(), FS: simfs.New(1), Dir: "replica", Logger: slog.New(slog.DiscardHandler)}
	f.opener.Kept = &Kept{FS: f.opener.FS, Dir: "kept"}
	f.open()
	for index := uint64(1); index <= entries; index++ {
		e := shardlog.Entry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, replayBytes/3)}
		if err := f.set.Log.Append([]shardlog.Entry{e}, shardlog.State{Term: 1, Commit: index}); err != nil {
			t.Fatal(err)
		}
	}
	return f
}

func (f *fixture) open() {
	f.set = nil
	f.opener.Open(&cluster.Map{ID: "test"}, func(*Set) (Fault, error) { return PassingFault, nil }, func(s *Set, _ Fault, err error) {
		if f.set = s; err != nil {
			f.t.Fatal(err)
		}
	})
	f.Run(time.Second)
}

func TestAReplayPausesAndGoesOnInOrder(t *testing.T) {
	f := newFixture(t, 10)
	var applied []byte
	limit, ends := uint64(6), 0
	p := f.set.Replay(2, 9, func(e raft.Entry) bool {
		if e.Index <= limit {
			applied = append(applied, e.Data[0])
		}
		return e.Index <= limit
	}, func(err error) {
		if ends++; err != nil {
			t.Error(err)
		}
	})
	if f.Run(time.Second); len(applied) != 5 || ends != 0 {
		t.Fatalf("it applied %v before the pause, and ended %d times", applied, ends)
	}
	limit = 9
	for range 2 {
		p.Resume()
		f.Run(time.Second)
	}
	if !bytes.Equal(applied, []byte{2, 3, 4, 5, 6, 7, 8, 9}) || ends != 1 {
		t.Errorf("it applied %v, and ended %d times", applied, ends)
	}
}

func TestFilesAreReopenedOnlyAfterTheirJobsAndWithTheRepair(t *testing.T) {
	f := newFixture(t, 1)
	f.opener.Failed = func(_ Fault, err error) { t.Errorf("closed files reported %v", err) }
	release := f.set.Jobs.Hold()
	f.opener.Repair.SetLogAside = true
	f.opener.Close()
	f.set.Fail(LogFault, vfs.ErrDamaged)
	if f.Run(time.Second); f.opener.Due() {
		t.Error("it is due while a job runs")
	}
	if release(); !f.opener.Due() {
		t.Fatal("it isn't due after the job")
	}
	if f.open(); f.set.Log.Last() != 0 || !f.opener.HasSetAside() {
		t.Errorf("the log ends at %d, and one is set aside: %v", f.set.Log.Last(), f.opener.HasSetAside())
	}
	f.opener.DiscardSetAside()
	f.Run(time.Second)
	if names, err := f.set.FS.List("replica"); err != nil || slices.Contains(names, string(SetAsideFolder)) {
		t.Errorf("the folder has %v, %v", names, err)
	}
}
