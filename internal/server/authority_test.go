package server

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestACallerTrustsTheAuthorityThatItsFileHasNow(t *testing.T) {
	t.Parallel()
	c, dir := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true}), t.TempDir()
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil}, Lifetime: time.Hour}))
	ca := filepath.Join(dir, security.AuthorityFile)
	old := must.Get(security.CallerTLS(ca))
	options := client.Options{
		Addrs: []string{c.Nodes[0].Addr}, TLS: old, CurrentTLS: security.FollowCallerTLS(ca, old, func(err error) { t.Error(err) }),
		Token: must.Get(security.ReadToken(c.CredentialsFile("record" + security.TokenSuffix))),
	}
	must.Succeed(t, security.WritePrivate(ca, must.Get(os.ReadFile(c.CredentialsFile(security.AuthorityFile)))))
	caller, err := client.Dial(devtest.Context(t), options)
	must.Succeed(t, err)
	defer caller.Close()
	_, err = caller.Record(devtest.Context(t), client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Text("card", "tok_1")}})
	must.Succeed(t, err)
}
