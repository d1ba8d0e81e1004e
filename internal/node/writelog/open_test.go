package writelog

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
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
		j, err := n.openUnlabelledAs(t, idAtStart)
		if n.Map().ID = "another"; idAtStart == "" && err == nil {
			err = j.LabelFolder(n.Map())
		}
		if !errors.Is(err, owner.ErrForeign) {
			t.Errorf("as %q, it opened with %v", idAtStart, err)
		}
	}
}

func (n *testNode) openUnlabelledAs(t *testing.T, id string) (*Log, error) {
	t.Helper()
	n.Run(time.Second)
	n.host.Kill()
	must.Succeed(t, errors.Join(n.disk.Remove("/wal/"+owner.File), n.disk.SyncDir("/wal")))
	n.disk.Crash()
	n.boot()
	n.Map().ID = id
	return Open(n.Config)
}

// Release 0.1 wrote no label, and no release before 0.5 a mark.
func TestKnownBugAFormerClustersLogWithoutALabelIsReplayed(t *testing.T) {
	n, w := newTestNode(t), writeOf(1, 5)
	n.reboot(t).log.Append(appendHead(nil, 0, w), w.Rows)
	var wrong error
	if _, err := n.openUnlabelledAs(t, "another"); err == nil && len(n.unlogged(0)) > 0 {
		wrong = errors.New("the replica has the former cluster's write")
	}
	knownbug.Shows(t, "a former cluster's write-ahead log without a label or marks", wrong)
}

func TestACopyWithAnotherClustersLabelIsRefusedThoughItHasNoMarks(t *testing.T) {
	n, w := newTestNode(t), writeOf(1, 5)
	j := n.reboot(t)
	j.log.Append(appendHead(nil, 0, w), w.Rows)
	n.Run(time.Second)
	if writes, _, err := Read(n.disk, "/wal", n.Map()); err != nil || len(writes[0]) == 0 {
		t.Fatalf("its own cluster read %d writes, %v", len(writes[0]), err)
	}
	n.Map().ID = "another"
	if _, _, err := Read(n.disk, "/wal", n.Map()); !errors.Is(err, owner.ErrForeign) {
		t.Errorf("another cluster got %v", err)
	}
}
