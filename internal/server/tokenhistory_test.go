package server

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

func TestATokenStaysRevokedThoughItsHistoryCannotBeRead(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	n, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, tokenOf(t, c, security.Record))
	all := must.Get(os.ReadFile(file))
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(all, []byte("\nrecord "), []byte("\n# "), 1)))
	expectLog(t, n, `revoked="[{Name:record Role:record}]"`)
	n.Signal(syscall.SIGTERM)
	<-n.Exited()

	history := filepath.Join(n.DataDir, historyFile)
	must.Succeed(t, os.Remove(history))
	must.Succeed(t, os.Symlink(history, history)) // which can be replaced, but not opened
	must.Succeed(t, security.WritePrivate(file, all))
	devtest.Restart(t, n)
	scorer.expect(t, eventsPath, anEvent, http.StatusUnauthorized)
}
