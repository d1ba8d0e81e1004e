package server

import (
	"bytes"
	"errors"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

func TestAClientThatOnlyReadsIsNotGivenTheSecret(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	secret := must.Get(security.ReadSecret(c.CredentialsFile(security.SecretFile)))
	for role, trusted := range map[security.Role]bool{
		security.Read: false, security.ClientRead: false, security.Record: false, security.Client: true,
	} {
		token := tokenOf(t, c, role)
		welcome := must.Get(link.Introduce(devtest.Context(t), c.Addrs(), c.TLS, link.Hello{Token: token}))
		hello := link.NewHello(welcome.Map, 0, welcome.Map.Nodes[0].ID)
		hello.Token = token
		_, err := link.Introduce(devtest.Context(t), c.Addrs(), c.TLS, hello)
		if given := bytes.Equal(welcome.Secret, secret); given != trusted || errors.Is(err, link.ErrRefused) == trusted {
			t.Errorf("%v: given the secret: %v; asking a replica directly gave %v", role, given, err)
		}
	}
}
