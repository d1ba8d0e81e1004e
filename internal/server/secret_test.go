package server

import (
	"bytes"
	"errors"
	"testing"

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

func TestAClientThatOnlyReadsIsNotGivenTheSecret(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	welcome, err := link.Introduce(devtest.Context(t), c.Addrs(), c.TLS, link.Hello{Token: tokenOf(t, c, security.ClientRead)})
	must.Succeed(t, err)
	var broken error
	if bytes.Equal(welcome.Secret, must.Get(security.ReadSecret(c.CredentialsFile(security.SecretFile)))) {
		broken = errors.New("its welcome holds the hashing secret")
	}
	knownbug.Shows(t, "a client-read token obtains the hashing secret", broken)
}
