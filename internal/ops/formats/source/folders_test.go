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

func TestALinkMayLeadThroughFoldersThatAreNoPartitions(t *testing.T) {
	for _, target := range []string{"run_id=7", "type=full"} {
		dir := t.TempDir() + "/"
		must.Succeed(t, os.Mkdir(dir+target, 0o700))
		must.Succeed(t, os.WriteFile(dir+target+"/a.csv", []byte("id,time\na,1\n"), 0o600))
		must.Succeed(t, os.Symlink(target, dir+"latest"))
		file := must.Get((&Input{Path: dir + "latest/a.csv"}).Open(Options{Types: []string{"auth"}, Type: "auth"}))
		for _, folder := range must.Get(file.Next()).Folders {
			if folder.Value != "auth" {
				t.Errorf("%s gives the folder %v", target, folder)
			}
		}
		file.Close()
	}
}
