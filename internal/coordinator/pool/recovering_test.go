package pool_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func expectReason(t *testing.T, caller *client.Client, want client.Reason) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if f := must.Get(caller.Counts(t.Context(), aQuery)).Features[0]; f.Reason != want {
			return fmt.Errorf("got %+v, want the reason %q", f, want)
		}
		return nil
	})
}

func TestAPoolWithAMapThatItsClusterLacksReplacesItself(t *testing.T) {
	t.Parallel()
	options := pool.Options{Addrs: devtest.Start(t, devcluster.Options{Nodes: 1}).Addrs(), Direct: true}
	first := must.Get(pool.Dial(devtest.Context(t), options))
	first.Close()
	abandoned := changed(first.Map(), first.Map().Version+100, first.Map().Nodes...)
	abandoned.Features.Version++
	caller := client.Over(pool.New(options, abandoned, first.Hasher()), nil)
	defer caller.Close()
	expectReason(t, caller, "")
}

func TestARevokedClientIsToldSo(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	token := must.Get(security.ReadToken(c.CredentialsFile("client" + security.TokenSuffix)))
	caller := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs(), TLS: c.TLS, Token: token}))
	defer caller.Close()
	file := c.CredentialsFile(security.TokensFile)
	tokens := must.Get(os.ReadFile(file))
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(tokens, []byte("\nclient client "), []byte("\n# "), 1)))
	expectReason(t, caller, client.Unauthenticated)
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(tokens, []byte("\nclient client "), []byte("\nagain client "), 1)))
	expectReason(t, caller, "")
}
