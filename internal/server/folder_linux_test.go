package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestANewDataFolderIsSyncedIntoItsParent(t *testing.T) {
	t.Parallel()
	parent, secret := t.TempDir(), filepath.Join(t.TempDir(), "secret")
	must.Succeed(t, security.EnsureSecret(secret))
	var result devtest.Result
	start := func() { // it ends at the port
		result = devtest.Run(t, "serve", "--name", "n1", "--secret-file", secret, "--data-dir", filepath.Join(parent, "data"), "--listen", "127.0.0.1:99999")
	}
	if !devtest.OpensFolder(t, parent, start) {
		t.Errorf("the parent was never opened by a start that ended with %+v", result)
	}
}

func TestAFolderThatWasCopiedIntoPlaceIsOnTheDiskBeforeItsNodeServes(t *testing.T) {
	t.Parallel()
	n := devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0]
	n.Kill()
	original := n.DataDir + ".original"
	must.Succeed(t, errors.Join(os.Rename(n.DataDir, original), os.CopyFS(n.DataDir, os.DirFS(original))))
	const untouched = "shards/0/untouched" // the node itself writes to some of the others
	must.Succeed(t, os.WriteFile(filepath.Join(n.DataDir, untouched), make([]byte, 1<<16), 0o600))
	file := must.Get(os.Open(filepath.Join(n.DataDir, untouched)))
	defer file.Close()
	devtest.Restart(t, n)

	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0); err != nil {
		needs.Missing(t, fmt.Errorf("this system can't count a file's unwritten pages: %w", err))
	}
	if pages.Dirty+pages.Writeback > 0 {
		t.Errorf("a power cut could still tear the copy: %+v", pages)
	}
}
