package server

import (
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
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
