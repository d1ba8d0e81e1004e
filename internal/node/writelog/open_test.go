package writelog

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A countingFS knows how many of its files are open.
type countingFS struct {
	vfs.FS
	open int
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) count(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	c.open++
	return countedFile{f, c}, nil
}

func (c *countingFS) Create(path string) (vfs.File, error)     { return c.count(c.FS.Create(path)) }
func (c *countingFS) Open(path string) (vfs.File, error)       { return c.count(c.FS.Open(path)) }
func (c *countingFS) OpenDirect(path string) (vfs.File, error) { return c.count(c.FS.OpenDirect(path)) }

func (f countedFile) Close() error {
	f.fs.open--
	return f.File.Close()
}

var errMarking = errors.New("no file can be made")

type unmarkable struct{ vfs.FS }

func (unmarkable) Create(string) (vfs.File, error) { return nil, errMarking }
func (unmarkable) Rename(_, _ string) error        { return errMarking }

func TestAnOlderLogThatCannotBeMarkedIsClosedAndStaysOlder(t *testing.T) {
	n := newTestNode(t)
	j := n.reboot(t)
	older := &countingFS{FS: n.disk.Clone()}
	j.Append(0, writeOf(1, 5))
	n.Run(time.Second)
	n.FS, n.Background = older, older
	for attempt := range 2 {
		n.host.Kill()
		n.host = n.NewHost()
		n.Host, n.Folder = n.host, must.Get(trust.Open(n.host, unmarkable{older}, "/", n.Witness, n.Logger))
		n.replicas = []*replica.Replica{replica.New(n.host, replica.Config{Hasher: event.NewHasher(nil), Self: 1, Folder: n.Folder, Witness: n.Witness, Log: n.Logger})}
		_, err := Open(n.Config)
		if n.Run(time.Second); !errors.Is(err, errMarking) || older.open != 0 {
			t.Fatalf("attempt %d gave %v, and left %d files open", attempt, err, older.open)
		}
	}
}

// A node that starts from its settings learns its cluster's id only after it has read the log.
func TestAFormerClustersLogIsRefusedWithoutItsLabel(t *testing.T) {
	for _, idAtStart := range []string{"another", ""} {
		n := newTestNode(t)
		n.reboot(t).Append(0, writeOf(1, 5))
		n.removeLabel(t)
		j, err := n.openAs(idAtStart)
		if n.Map().ID = "another"; idAtStart == "" && err == nil {
			err = j.LabelFolder(n.Map())
		}
		if !errors.Is(err, owner.ErrForeign) {
			t.Errorf("as %q, it opened with %v", idAtStart, err)
		}
	}
}

func (n *testNode) removeLabel(t *testing.T) {
	t.Helper()
	n.Run(time.Second)
	n.host.Kill()
	must.Succeed(t, errors.Join(n.disk.Remove("/wal/"+owner.File), n.disk.SyncDir("/wal")))
}

func (n *testNode) openAs(clusterID string) (*Log, error) {
	n.host.Kill()
	n.disk.Crash()
	n.boot()
	n.Map().ID = clusterID
	return Open(n.Config)
}

// Release 0.1 wrote no label, and no release before 0.5 a mark.
func TestAFormerClustersLogIsRefusedWithoutALabelOrMarks(t *testing.T) {
	for _, idAtStart := range []string{"another", ""} {
		n, w := newTestNode(t), writeOf(1, 5)
		n.reboot(t).log.Append(appendHead(nil, 0, w.After, &w.Frame), w.Rows)
		n.removeLabel(t)
		for attempt := range 2 { // the first mustn't leave a label that vouches for the log
			n.Map().Active = version.Second
			if idAtStart != "" {
				n.Map().Active = version.Third
			}
			j, err := n.openAs(idAtStart)
			if n.Map().ID, n.Map().Active = "another", version.Third; idAtStart == "" && err == nil {
				err = j.LabelFolder(n.Map())
			}
			if !errors.Is(err, owner.ErrForeign) {
				t.Errorf("as %q, attempt %d opened it with %v", idAtStart, attempt, err)
			}
		}
		if _, _, err := Read(n.disk, "/wal", n.Map()); !errors.Is(err, owner.ErrForeign) {
			t.Errorf("reading it as a copy gave %v", err)
		}
	}
}

func TestANodesOwnUnmarkedLogOpensAndIsPurged(t *testing.T) {
	n, w := newTestNode(t), writeOf(1, 5)
	n.reboot(t).log.Append(appendHead(nil, 0, w.After, &w.Frame), w.Rows)
	n.removeLabel(t)
	for _, active := range []version.Cluster{version.First, version.Third} { // by the second time it has a label
		n.Map().Active = active
		if n.reboot(t); len(n.unlogged(0)) != 1 {
			t.Fatalf("under version %d, the replica has %d writes", active, len(n.unlogged(0)))
		}
	}

	n = newTestNode(t)
	n.reboot(t).log.Append(appendHead(nil, 0, w.After, &w.Frame), w.Rows)
	j := n.reboot(t)
	n.replicas = nil // so that none holds the record back
	n.tickFor(j, 10*time.Second)
	n.removeLabel(t)
	n.Map().Active = version.Third
	n.reboot(t)
}

func TestACopyWithAnotherClustersLabelIsRefusedThoughItHasNoMarks(t *testing.T) {
	n, w := newTestNode(t), writeOf(1, 5)
	j := n.reboot(t)
	j.log.Append(appendHead(nil, 0, w.After, &w.Frame), w.Rows)
	n.Run(time.Second)
	if writes, _, err := Read(n.disk, "/wal", n.Map()); err != nil || len(writes[0]) == 0 {
		t.Fatalf("its own cluster read %d writes, %v", len(writes[0]), err)
	}
	n.Map().ID = "another"
	if _, _, err := Read(n.disk, "/wal", n.Map()); !errors.Is(err, owner.ErrForeign) {
		t.Errorf("another cluster got %v", err)
	}
}
