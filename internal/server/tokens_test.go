package server

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestARevokedTokenStaysRevokedUntilItIsRenamed(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	n, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, tokenOf(t, c, security.Record))
	all := must.Get(os.ReadFile(file))
	write := func(name string) {
		must.Succeed(t, security.WritePrivate(file, bytes.Replace(all, []byte("\nrecord "), []byte("\n"+name+" "), 1)))
	}
	write("#")
	expectLog(t, n, `revoked="[{Name:record Role:record}]"`)

	write("record")
	must.Succeed(t, security.Issue(c.CredentialsFile(""), security.Order{Callers: []security.Caller{{Name: "later", Role: security.Read}}}))
	expectLog(t, n, `{Name:later Role:read}`)
	if code, _ := scorer.call(t, eventsPath, anEvent); code != http.StatusUnauthorized {
		t.Fatalf("with an older copy of the file, the token got %d", code)
	}
	expectLog(t, n, `allow them" node=n1 callers="[{Name:record Role:record}]"`)
	n.Signal(syscall.SIGTERM)
	<-n.Exited()
	history := filepath.Join(n.DataDir, historyFile)
	must.Succeed(t, os.Remove(history))
	must.Succeed(t, os.Symlink(history, history)) // which can be replaced, but not read
	devtest.Restart(t, n)
	scorer.expect(t, eventsPath, anEvent, http.StatusUnauthorized)

	write("scorer")
	expectLog(t, n, `added="[{Name:scorer Role:record}]"`)
	scorer.expect(t, eventsPath, anEvent, http.StatusOK)
}

func TestARevokedTokenStaysRevokedOnAnEmptiedNode(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	emptied, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, tokenOf(t, c, security.Record))
	older := must.Get(os.ReadFile(file))
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(older, []byte("\nrecord "), []byte("\n# "), 1)))
	for _, n := range c.Nodes {
		expectLog(t, n, `revoked="[{Name:record Role:record}]"`)
	}
	emptied.Stop()
	must.Succeed(t, os.RemoveAll(emptied.DataDir))
	must.Succeed(t, security.WritePrivate(file, older))
	devtest.Restart(t, emptied)
	if code, _ := scorer.call(t, eventsPath, anEvent); code != http.StatusUnauthorized {
		t.Errorf("the token got %d", code)
	}
}
