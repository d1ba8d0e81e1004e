package security

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

func TestANodeWhoseKeyNeverChangesIsRenewedWithoutARestart(t *testing.T) {
	dir, renewal := t.TempDir(), order(time.Hour)
	renewal.KeepKeys = true
	must.Succeed(t, Issue(dir, renewal))
	own, mounted := filepath.Join(dir, "n1"+KeySuffix), filepath.Join(t.TempDir(), "node.key")
	must.Succeed(t, WritePrivate(mounted, must.Get(os.ReadFile(own))))
	n1 := must.Get(LoadWithKey(dir, "n1", mounted))
	before := n1.Expiry()

	renewal.Lifetime *= 2
	must.Succeed(t, Issue(dir, renewal))
	must.Succeed(t, os.Remove(own))
	if must.Succeed(t, n1.Reload()); !n1.Expiry().After(before) {
		t.Error("the node kept its certificate")
	}
}
