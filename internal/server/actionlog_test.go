package server

import (
	"os"
	"regexp"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

func TestJoinsAndWhoGetsTheSecretAreLogged(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	first := c.Nodes[0]
	caller, err := client.Dial(devtest.Context(t), client.Options{Addrs: []string{first.Addr}, TLS: c.TLS, Token: tokenOf(t, c, security.Client)})
	must.Succeed(t, err)
	caller.Close()
	joiner, err := c.AddNode("")
	must.Succeed(t, err)
	devtest.Restart(t, joiner)

	log, err := os.ReadFile(first.LogFile)
	must.Succeed(t, err)
	for _, want := range []string{
		`INFO msg="handed out the hashing secret" node=n1 caller=client from=127`,
		`INFO msg="admin action" node=n1 caller=admin from=127.*/v1/admin/nodes/join.*name=n4`,
	} {
		if !regexp.MustCompile(want).Match(log) {
			t.Errorf("the log lacks %s:\n%s", want, log)
		}
	}
}
