package source

import (
	"os"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestALinkKeepsThePartitionOfItsTarget(t *testing.T) {
	dir := t.TempDir() + "/"
	must.Succeed(t, os.Mkdir(dir+"outcome=declined", 0o700))
	must.Succeed(t, os.WriteFile(dir+"outcome=declined/a.csv", []byte("id,type,time\na,auth,1\n"), 0o600))
	for link, target := range map[string]string{"latest": "outcome=declined", "outcome=failed": "outcome=declined", "b.csv": "latest/a.csv"} {
		must.Succeed(t, os.Symlink(target, dir+link))
	}
	for path, want := range map[string]string{"latest/a.csv": "declined", "b.csv": "declined", "outcome=failed/a.csv": "failed"} {
		file := must.Get((&Input{Path: dir + path}).Open(Options{Fields: []string{"outcome"}}))
		if got := must.Get(file.Next()).Folders; len(got) != 1 || got[0].Value != want {
			t.Errorf("%s has the folders %v", path, got)
		}
		file.Close()
	}
}
