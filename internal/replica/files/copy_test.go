package files

import (
	"errors"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/tombstones"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestACopyThatNoLongerExtendsTheLogLeavesTheViews(t *testing.T) {
	lender, f := newFixture(t, 2), newFixture(t, 2)
	must.Succeed(t, smallfile.Mark(f.set.FS, filepath.Join(f.set.Path(ViewsFolder), copiedNote)))
	f.opener.Close()
	f.opener.Repair.Copy = (&Copy{Log: must.Get(lender.set.Log.Lend())}).Numbered()
	if f.open(); !must.Get(f.set.ReadNotes()).Copied {
		t.Error("the views are gone")
	}
}

func TestCopiedTombstonesAreCheckedBeforeTheyAreInstalled(t *testing.T) {
	f := newFixture(t, 1)
	disk := f.opener.FS.(*simfs.FS)
	f.opener.Scheduled = func(host.Priority) vfs.FS { return disk }
	var list event.TombstoneList
	for at := range int64(event.PageTombstones) {
		list = event.Tombstone{At: at + 1}.Append(list)
	}
	sequence, file := event.Sequence{}.With(list), tombstones.File{FS: disk, Path: "replica/gathered"}
	must.Succeed(t, file.Save(sequence))
	c := (&Copy{Log: must.Get(f.set.Log.Lend()), Tombstones: vfs.Listed{ID: sequence.Place().Digest, Size: int64(len(list))}}).Numbered()
	must.Succeed(t, f.set.Check(c, c.Len()-1, file.Path))
	must.Succeed(t, disk.FlipByte(file.Path, 100))
	if err := f.set.Check(c, c.Len()-1, file.Path); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("with a flipped byte, the check gave %v", err)
	}
}
