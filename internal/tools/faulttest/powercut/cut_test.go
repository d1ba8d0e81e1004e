package powercut

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestACutKeepsWhatWasSyncedAndCanLoseAllElse(t *testing.T) {
	content, losses := []byte("text, then zeros\x00\x00"), map[string]int{}
	names := []string{"earlier", "synced", "unsynced", "unlisted"}
	for seed := range uint64(16) {
		dir := filepath.Join(t.TempDir(), "node")
		must.Succeed(t, os.Mkdir(dir, 0o700))
		must.Succeed(t, os.WriteFile(filepath.Join(dir, "earlier"), content, 0o600))
		traced := must.Get(Trace(vfs.OS, dir))
		for _, name := range names[1:] {
			must.Succeed(t, traced.SyncDir(dir))
			f := must.Get(traced.Create(filepath.Join(dir, name)))
			if must.Get(f.WriteAt(content, 0)); name != "unsynced" {
				must.Succeed(t, f.Sync())
			}
			must.Succeed(t, f.Close())
		}
		must.Succeed(t, Cut(dir, seed))
		for _, name := range names {
			if left, _ := os.ReadFile(filepath.Join(dir, name)); !bytes.Equal(left, content) {
				losses[name]++
			}
		}
	}
	if len(losses) != 2 || losses["unsynced"] == 0 || losses["unlisted"] == 0 {
		t.Errorf("the cuts lost %v", losses)
	}
}
