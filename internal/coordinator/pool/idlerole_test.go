package pool_test

import (
	"bytes"
	"context"
	"os"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

func TestAnIdleLinkEndsWhenItsTokensRoleChanges(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	m := must.Get(c.Admin.Map(t.Context()))
	hello := link.NewHello(m, 0, m.Nodes[0].ID)
	hello.Token, hello.Relay = must.Get(security.ReadToken(c.CredentialsFile("client"+security.TokenSuffix))), true
	changes := make(chan error, 2)
	idle := link.New(link.Config{
		Dial: func(ctx context.Context) (*link.Conn, error) {
			conn, _, err := link.Dial(ctx, c.Nodes[0].Addr, c.TLS, hello)
			return conn, err
		},
		Receive: func([]byte) error { return nil },
		Changed: func(down error) {
			select {
			case changes <- down:
			default:
			}
		},
	})
	defer idle.Close()
	idle.Connect()
	must.Succeed(t, <-changes)
	file := c.CredentialsFile(security.TokensFile)
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(must.Get(os.ReadFile(file)), []byte("\nclient client "), []byte("\nclient client-read "), 1)))
	select {
	case down := <-changes:
		t.Log(down)
	case <-devtest.Context(t).Done():
		t.Error("the link stays up, so its caller never learns the new role")
	}
}
