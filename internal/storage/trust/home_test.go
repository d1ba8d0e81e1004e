package trust

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
)

func TestACopyTakesANewHomeAndARestartOrARenameDoesNot(t *testing.T) {
	homesOf := func(dir string) Homes {
		f := must.Get(Open(simhost.New(1).NewHost(), vfs.OS, dir, witness.InMemory(), slog.New(slog.DiscardHandler)))
		must.Succeed(t, f.StartAt(PlaceOf(dir)))
		return f.Homes()
	}
	first, renamed, copied := t.TempDir(), filepath.Join(t.TempDir(), "renamed"), t.TempDir()
	homesOf(first)
	must.Succeed(t, os.Rename(first, renamed))
	if homes := homesOf(renamed); len(homes) != 0 {
		t.Errorf("the renamed folder has the homes %v", homes)
	}
	must.Succeed(t, os.CopyFS(copied, os.DirFS(renamed)))
	if homes, again := homesOf(copied), homesOf(copied); len(homes) != 1 || !slices.Equal(homes, again) {
		t.Errorf("the copy has the homes %v, and then %v", homes, again)
	}
}
