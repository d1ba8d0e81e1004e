package security

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

func order(lifetime time.Duration) Order {
	return Order{Nodes: map[string][]string{"n1": {"n1.example"}, "n2": nil}, Lifetime: lifetime}
}

func issued(t *testing.T) (dir string, n1 *Credentials) {
	t.Helper()
	dir = t.TempDir()
	must.Succeed(t, Issue(dir, order(time.Hour)))
	return dir, load(t, dir, "n1")
}

func load(t *testing.T, dir, node string) *Credentials {
	t.Helper()
	c, err := Load(dir, node)
	must.Succeed(t, err)
	return c
}

func token(t *testing.T, dir, name string) string {
	t.Helper()
	text, err := ReadToken(filepath.Join(dir, name+TokenSuffix))
	must.Succeed(t, err)
	return text
}

// handshake returns the node name that the server saw.
func handshake(t *testing.T, client *tls.Config, server *Credentials) (string, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.ServerTLS())
	must.Succeed(t, err)
	defer listener.Close()
	tcp, err := net.Dial("tcp", listener.Addr().String())
	must.Succeed(t, err)
	defer tcp.Close()
	dialled := make(chan error)
	go func() { dialled <- tls.Client(tcp, client).Handshake() }()
	conn, err := listener.Accept()
	must.Succeed(t, err)
	defer conn.Close()
	accepted := conn.(*tls.Conn)
	err = errors.Join(accepted.Handshake(), <-dialled)
	name, _ := server.NodeName(accepted.ConnectionState()) // without one, the dialer is a caller
	return name, err
}

func TestWhoCanShakeHandsWithANode(t *testing.T) {
	dir, n1 := issued(t)
	_, stranger := issued(t)
	caller := func(host string) *tls.Config {
		config, err := CallerTLS(filepath.Join(dir, AuthorityFile))
		must.Succeed(t, err)
		config.ServerName = host
		return config
	}
	impostor := caller("localhost")
	impostor.GetClientCertificate = stranger.PeerTLS().GetClientCertificate
	for name, c := range map[string]struct {
		config *tls.Config
		node   string
		ok     bool
	}{
		"another node":                     {load(t, dir, "n2").PeerTLS(), "n2", true},
		"a caller":                         {caller("n1.example"), "", true},
		"a caller who wanted another host": {caller("n2.example"), "", false},
		"a node of another cluster":        {stranger.PeerTLS(), "", false},
		"another cluster's certificate":    {impostor, "", true},
	} {
		if node, err := handshake(t, c.config, n1); node != c.node || (err == nil) != c.ok {
			t.Errorf("%s: seen as %q, error %v", name, node, err)
		}
	}
}

func TestTokensCarryTheirRolesAndAreNotStoredOnNodes(t *testing.T) {
	dir, n1 := issued(t)
	table, err := os.ReadFile(filepath.Join(dir, TokensFile))
	must.Succeed(t, err)
	for _, role := range []Role{Read, Record, Admin} {
		text := token(t, dir, role.String())
		if got := n1.Caller(text); got.Role != role || strings.Contains(string(table), text) {
			t.Errorf("the %v token stands for %v, in:\n%s", role, got, table)
		}
	}
	for _, text := range []string{"", "guess", strings.Fields(string(table))[len(strings.Fields(string(table)))-1]} {
		if got := n1.Caller(text); got != (Caller{}) {
			t.Errorf("%q stands for %v", text, got)
		}
	}
}

func TestIssuingAgainRenewsCertificatesAndKeepsTheRest(t *testing.T) {
	dir, n1 := issued(t)
	secret, err := ReadSecret(filepath.Join(dir, SecretFile))
	must.Succeed(t, err)
	notRenewed, admin, expiry := load(t, dir, "n2"), token(t, dir, "admin"), n1.Expiry()

	renewal := order(48 * time.Hour)
	renewal.Callers = []Caller{{"scorer", Record}}
	must.Succeed(t, Issue(dir, renewal))
	must.Succeed(t, n1.Reload())

	_, err = handshake(t, notRenewed.PeerTLS(), n1)
	must.Succeed(t, err)
	if again, _ := ReadSecret(filepath.Join(dir, SecretFile)); !bytes.Equal(again, secret) {
		t.Error("the hashing secret changed")
	}
	if !n1.Expiry().After(expiry) || n1.Caller(admin).Role != Admin || n1.Caller(token(t, dir, "scorer")).Role != Record {
		t.Error("the node didn't get a new certificate, the old token and the new one")
	}
	if err := Issue(dir, Order{Callers: []Caller{{"scorer", Admin}}}); err == nil {
		t.Error("a caller's role was changed in passing")
	}
}

func TestABadFileChangesNothing(t *testing.T) {
	for file, text := range map[string]string{
		TokensFile: "scorer root 00", "n1" + KeySuffix: "half written", AuthorityFile: "",
	} {
		dir, n1 := issued(t)
		must.Succeed(t, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
		if err := n1.Reload(); err == nil || n1.Caller(token(t, dir, "read")).Role != Read {
			t.Errorf("after spoiling %s, Reload gave %v", file, err)
		}
	}
}

func TestNamesCannotLeaveTheFolderOrReplaceTheAuthority(t *testing.T) {
	for _, name := range []string{"", "../n1", "a b", "ca", strings.Repeat("n", 64)} {
		if err := Issue(t.TempDir(), Order{Nodes: map[string][]string{name: nil}}); err == nil {
			t.Errorf("a node may be named %q", name)
		}
	}
}

func TestRenewingKeepsHostNames(t *testing.T) {
	dir := t.TempDir()
	for _, hosts := range [][]string{{"counts.example", "192.0.2.1"}, {"n1.example"}, nil} {
		must.Succeed(t, Issue(dir, Order{Nodes: map[string][]string{"n1": hosts}, Lifetime: time.Hour}))
	}
	leaf := must.Get(loadPair(dir, "n1", filepath.Join(dir, "n1"+KeySuffix))).Leaf
	must.Succeed(t, errors.Join(leaf.VerifyHostname("counts.example"), leaf.VerifyHostname("192.0.2.1"), leaf.VerifyHostname("n1.example")))
	if len(leaf.DNSNames)+len(leaf.IPAddresses) != 6 {
		t.Errorf("names are repeated: %v and %v", leaf.DNSNames, leaf.IPAddresses)
	}
}

func TestACertificateThatNobodyWouldAcceptIsNotLoadedAndHoldsUpNoRevocation(t *testing.T) {
	for name, spoil := range map[string]func(dir string) error{
		"expired": func(dir string) error { return Issue(dir, order(-time.Hour)) },
		"of another authority": func(dir string) error {
			other, _ := issued(t)
			move := func(file string) error { return os.Rename(filepath.Join(other, file), filepath.Join(dir, file)) }
			return errors.Join(move("n1"+CertSuffix), move("n1"+KeySuffix))
		},
	} {
		dir, n1 := issued(t)
		n2 := load(t, dir, "n2")
		must.Succeed(t, errors.Join(spoil(dir), WritePrivate(filepath.Join(dir, TokensFile), []byte("# nobody\n"))))
		_ = n1.Reload() // a revocation takes two
		reported := n1.Reload()
		if _, err := handshake(t, n2.PeerTLS(), n1); err != nil || reported == nil {
			t.Errorf("%s: Reload gave %v, and a handshake %v", name, reported, err)
		}
		if n1.Caller(token(t, dir, "admin")).Role != Nobody {
			t.Errorf("%s: a revoked token still works", name)
		}
	}
}

func TestATokensFileThatIsBeingCopiedLocksNobodyOut(t *testing.T) {
	dir, n1 := issued(t)
	whole := must.Get(os.ReadFile(filepath.Join(dir, TokensFile)))
	for _, size := range []int{0, 10, len(whole) - 10} {
		must.Succeed(t, WritePrivate(filepath.Join(dir, TokensFile), whole[:size]))
		if err := n1.Reload(); err == nil || n1.Caller(token(t, dir, "admin")).Role != Admin {
			t.Errorf("with %d bytes of the file, Reload gave %v", size, err)
		}
	}
}
