package scheduler

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestThrowingAFileAwaySparesAHardLinkToIt(t *testing.T) {
	disk := newScheduler(vfs.OS, false).For(host.Batch)
	for name, throwAway := range map[string]func(path string) error{
		"Remove": disk.Remove,
		"Shrink": func(path string) error {
			return vfs.With(disk, path, func(f vfs.File) error {
				must.Succeed(t, os.Remove(path))
				return vfs.Shrink(f, func() {})
			})
		},
	} {
		path := filepath.Join(t.TempDir(), "file")
		must.Succeed(t, os.WriteFile(path, []byte("events"), 0o600))
		must.Succeed(t, os.Link(path, path+".backup"))
		must.Succeed(t, throwAway(path))
		if kept := must.Get(os.ReadFile(path + ".backup")); string(kept) != "events" {
			t.Errorf("after %s, the link has %q", name, kept)
		}
	}
}
