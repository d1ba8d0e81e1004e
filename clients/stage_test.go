package clients

import (
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// A stage is a cluster with TLS and tokens, and two proxies.
type stage struct {
	cluster   *devcluster.Cluster
	nodes     map[string]*devcluster.Node
	proxies   map[string]devtest.Proxy
	variables words // addresses and credentials, for the cases
}

func startStage(tb testing.TB, features string) *stage {
	c := devtest.Start(tb, devcluster.Options{TLS: true, Features: features})
	token := func(role string) string {
		return strings.TrimSpace(string(must.Get(os.ReadFile(c.CredentialsFile(role + security.TokenSuffix)))))
	}
	s := &stage{cluster: c, nodes: map[string]*devcluster.Node{}, proxies: map[string]devtest.Proxy{}}
	s.variables = words{"ca": c.CredentialsFile(security.AuthorityFile), "token": token("record"), "readToken": token("read")}
	for i, n := range c.Nodes {
		name := "node" + strconv.Itoa(i)
		s.nodes[name], s.variables[name] = n, n.Addr
	}
	for _, name := range []string{"proxy0", "proxy1"} {
		s.proxies[name] = devtest.StartProxy(tb, c, "record")
		s.variables[name] = s.proxies[name].Addr
	}
	return s
}

// addImpostor starts a server that answers greetings. Its certificate is from otherCA, and isn't for its host name.
func (s *stage) addImpostor(tb testing.TB) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"as_of": "2027-01-05T10:00:00.005Z", "features": {}}`)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	tb.Cleanup(server.Close)
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	s.variables["impostor"] = "localhost:" + port
	s.variables["otherCA"] = filepath.Join(tb.TempDir(), "ca.pem")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	must.Succeed(tb, os.WriteFile(s.variables["otherCA"], authority, 0o600))
}

// fault pauses, resumes, kills or restarts a node or a proxy. It reports whether the verb is one of those.
func (s *stage) fault(tb testing.TB, verb, name string) bool {
	node, proxy := s.nodes[name], s.proxies[name].Process
	switch {
	case verb == "pause" && proxy != nil:
		must.Succeed(tb, proxy.Signal(syscall.SIGSTOP))
		devcluster.AwaitPause(proxy.Pid)
	case verb == "resume" && proxy != nil:
		must.Succeed(tb, proxy.Signal(syscall.SIGCONT))
	case verb == "pause":
		node.Pause()
	case verb == "resume":
		node.Resume()
		must.Succeed(tb, node.WaitReady(devtest.Context(tb)))
	case verb == "kill":
		node.Kill()
	case verb == "restart":
		devtest.Restart(tb, node)
	default:
		return false
	}
	return true
}

// read gives a card's values as the Go client sees them.
func (s *stage) read(tb testing.TB, card string) (words, error) {
	ctx := devtest.Context(tb)
	c, err := client.Dial(ctx, client.Options{Addrs: s.cluster.Addrs(), TLS: s.cluster.TLS, Token: s.cluster.Token})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	reply, err := c.Counts(ctx, client.Query{Fields: []client.Field{client.Text("card", card)}})
	values := words{}
	for _, f := range reply.Features {
		values[f.Name] = strconv.FormatInt(f.Value, 10)
	}
	return values, err
}
