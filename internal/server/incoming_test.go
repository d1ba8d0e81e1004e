package server

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

func unstarted(config Config) *server {
	s := &server{Config: config, node: new(node.Node), entrance: newEntrance(config.Credentials, nil, 0, "", config.Log)}
	s.view.Store(&view{Map: new(cluster.Map)})
	return s
}

type idleHandler struct{ link.Handler }

func (idleHandler) Handle([]byte) error { return nil }

func TestAnOpenLinkLosesItsTokenAsSoonAsTheNodeDoes(t *testing.T) {
	dir, scorer := t.TempDir(), security.Caller{Name: "scorer", Role: security.Record}
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil}, Callers: []security.Caller{scorer}, Lifetime: time.Hour}))
	token := must.Get(security.ReadToken(filepath.Join(dir, scorer.Name+security.TokenSuffix)))
	s := unstarted(Config{Credentials: must.Get(security.Load(dir, "n1")), Log: slog.New(slog.DiscardHandler)})
	guard := roleGuard{
		incoming: s.newIncoming(new(link.Hello)), Handler: idleHandler{}, granted: scorer,
		identify: func() security.Caller { return s.Credentials.Caller(token) },
	}
	must.Succeed(t, guard.Handle(nil))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, security.TokensFile), []byte("# none\n"), 0o600))
	must.Succeed(t, errors.Join(s.Credentials.Reload(), s.Credentials.Reload()))
	if err := guard.Handle(nil); !errors.Is(err, errUnauthenticated) {
		t.Errorf("the next request got %v", err)
	}
}

// Otherwise a node that an accepted risk has left out would go on serving its shards.
func TestANodeThatTheMapLacksIsToldSoOverTLS(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil}, Lifetime: time.Hour}))
	s := unstarted(Config{Credentials: must.Get(security.Load(dir, "n1")), Log: slog.New(slog.DiscardHandler)})
	m := &cluster.Map{Cluster: "blue", Fingerprint: "f1", ID: "a", Founded: true, Version: 5, Active: version.Newest().Cluster}
	s.view.Store(&view{Map: m, logged: m})
	hello := link.NewHello(m, 2, s.id)
	hello.Peer, hello.Name, hello.MapVersion, hello.Speaks = true, "n2", 4, m.Active
	for certified, want := range map[string]error{"n2": link.ErrRemoved, "n3": errUnauthenticated, "": errUnauthenticated} {
		if _, err := s.admit(&connection{secure: true, nodeName: certified}, &hello, security.Caller{}); !errors.Is(err, want) {
			t.Errorf("with the certificate of %q, it is told %v", certified, err)
		}
	}
}
