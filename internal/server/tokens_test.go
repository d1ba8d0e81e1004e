package server

import (
	"bytes"
	"os"
	"testing"

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

func TestTheLogNamesATokenThatIsRevokedOrComesBack(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	file := c.CredentialsFile(security.TokensFile)
	all := must.Get(os.ReadFile(file))
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(all, []byte("\nrecord "), []byte("\n# "), 1)))
	expectLog(t, c.Nodes[0], `revoked="[{Name:record Role:record}]"`)
	must.Succeed(t, security.WritePrivate(file, all))
	expectLog(t, c.Nodes[0], `added="[{Name:record Role:record}]"`)
}
