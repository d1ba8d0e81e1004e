package files

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
)

// failingRemovals is a disk on which no repair gets far.
type failingRemovals struct{ vfs.FS }

func (failingRemovals) RemoveAll(string) error { return errors.New("too many open files") }

func TestARepairOutlastsAnOpeningThatFails(t *testing.T) {
	f := newFixture(t, 1)
	disk := f.opener.FS
	f.opener.Close()
	f.opener.Repair.SetLogAside, f.opener.FS = true, failingRemovals{disk}
	f.opener.Open(&cluster.Map{ID: "test"}, nil, func(*Set, Fault, error) { f.opener.Close() })
	f.Run(time.Second)
	f.opener.FS = disk
	if f.open(); f.set.Log.Last() != 0 {
		t.Error("the log that was to be set aside is open again")
	}
}

// newClone returns one of several machines that draw the same random numbers, and has it publish a run with one id.
func newClone(t *testing.T, disk vfs.FS, dir string, id uint64) *fixture {
	f := &fixture{Scheduler: simhost.New(1), t: t}
	f.opener.Config = Config{Host: f.NewHost(), FS: disk, Dir: dir, Scheduled: func(host.Priority) vfs.FS { return disk }}
	f.open()
	must.Get(f.set.OpenRuns())
	w := f.set.Runs.NewWriter(host.Batch, runs.Info{Through: 1}, 0)
	w.Begin(runs.Members, 1)
	w.Add(event.Hash{Hi: id}, []byte{1}, 1)
	w.Begin(runs.Keys, 0)
	must.Succeed(t, f.set.Runs.Publish(nil, runs.Set{must.Get(w.Finish(nil))}, 0, nil))
	return f
}

func TestTheRunsOfAMachinesCloneAreNotTaken(t *testing.T) {
	disk := simfs.New(1)
	f := newClone(t, disk, "original", 1)
	clone := newClone(t, disk, "clone", 2)
	must.Succeed(t, errors.Join(disk.RemoveAll(f.opener.RunsPath()), disk.Rename(clone.opener.RunsPath(), f.opener.RunsPath())))
	f.open()
	if _, err := f.set.OpenRuns(); !errors.Is(err, errForeignRuns) {
		t.Errorf("opening the clone's runs gave %v", err)
	}
}

// keepingFS removes all that it can, as the system does, but for the files under one path.
type keepingFS struct {
	*simfs.FS
	kept string
}

func (k keepingFS) RemoveAll(path string) (err error) {
	for _, file := range k.Files(path) {
		if strings.HasPrefix(file, k.kept) {
			err = syscall.EIO
		} else {
			err = cmp.Or(err, k.Remove(file))
		}
	}
	return err
}

func TestAHalfDeletedReplicaDoesNotPassForMoreThanItIs(t *testing.T) {
	for _, kept := range []Folder{LogFolder, ViewsFolder} {
		f := newFixture(t, 1)
		c, disk := f.opener.Config, f.opener.FS.(*simfs.FS)
		must.Succeed(t, smallfile.Mark(f.set.FS, c.Dir+"/"+wrongLogNote))
		must.Succeed(t, smallfile.Mark(f.set.FS, c.Path(ViewsFolder)+"/"+SweptFile))
		has := func(path ...string) bool { return len(disk.Files(filepath.Join(path...))) > 0 }
		if c.FS = (keepingFS{disk, c.Path(kept)}); c.Delete() == nil {
			t.Fatalf("keeping the %s, the deletion succeeded", kept)
		}
		if has(c.Path(LogFolder)) && !has(c.Dir, wrongLogNote) {
			t.Errorf("keeping the %s, a wrong log has lost its note", kept)
		}
		if has(c.Path(ViewsFolder), SweptFile) && !has(c.Path(LogFolder)) {
			t.Errorf("keeping the %s, the next log would count as swept", kept)
		}
		c.FS = disk
		if err := cmp.Or(c.Delete(), c.Delete()); err != nil || has(c.Dir) {
			t.Errorf("deleting it again gave %v, and left %v", err, disk.Files(c.Dir))
		}
	}
}

func TestAWrongLogThatOnlyTheWitnessKnowsOfIsNotOpened(t *testing.T) {
	f := newFixture(t, 1)
	f.opener.Findings = witness.InMemory().Findings(1)
	f.opener.Findings.Note(witness.WrongLog)
	f.opener.Close()
	var refusal error
	f.opener.Open(&cluster.Map{ID: "test"}, nil, func(_ *Set, _ Fault, err error) {
		refusal = err
		f.opener.Close()
	})
	if f.Run(time.Second); !errors.Is(refusal, errNotedWrong) {
		t.Errorf("the opening ended with %v", refusal)
	}
	f.opener.Repair.SetLogAside = true
	if f.open(); f.set.Log.Last() != 0 || f.opener.Findings.Has(witness.WrongLog) {
		t.Error("the repair has left the log, or the finding")
	}
}
