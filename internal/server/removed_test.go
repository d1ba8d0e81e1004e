package server

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

func TestARemovedNodesKeyNeitherFlagsNorStopsTheCluster(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	removed, first := joinOne(t, c), c.Nodes[0]
	id := must.Get(node.StoredMap(vfs.OS, removed.DataDir)).NodeNamed(removed.Name).ID
	remove(t, c, removed)
	m := must.Get(node.StoredMap(vfs.OS, first.DataDir))
	key := must.Get(security.Load(c.CredentialsFile(""), removed.Name)).PeerTLS()

	for claim, edit := range map[string]func(*link.Hello){
		"another history": func(h *link.Hello) { h.Epochs = cluster.Epochs{{Name: 7, At: 1, From: 1}} },
		"another cluster": func(h *link.Hello) { h.ClusterID = "another" },
		"a later map":     func(h *link.Hello) { h.MapVersion += 1000 },
	} {
		hello := link.NewHello(m, id, m.NodeNamed(first.Name).ID)
		hello.Peer, hello.Name, hello.ToName = true, removed.Name, first.Name
		edit(&hello)
		if conn, _, err := link.Dial(devtest.Context(t), first.Addr, key, hello); err == nil {
			conn.Close()
			t.Errorf("it is let in with %s", claim)
		}
		adminOf(c, 0).expect(t, "/readyz", "", http.StatusOK)
		if reply := adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK); strings.Contains(reply, `"reason"`) {
			t.Errorf("after it has told of %s, an event gets %s", claim, reply)
		}
	}
}

func TestANodeHangsUpOnARemovedOneAtAMembersAddress(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil, "gone": nil, "back": nil}, Lifetime: time.Hour}))
	s := new(server)
	s.view.Store(&view{Map: &cluster.Map{Nodes: []cluster.Node{{Name: "n1"}, {Name: "back"}}, Removed: []string{"gone", "back"}}})
	dialling := s.refusingRemoved(must.Get(security.Load(dir, "n1")).PeerTLS())
	for name, accepted := range map[string]bool{"gone": false, "back": true} {
		shown := must.Get(must.Get(security.Load(dir, name)).PeerTLS().GetClientCertificate(nil)).Leaf
		if err := dialling.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{shown}}); (err == nil) != accepted {
			t.Errorf("the certificate of %q gives %v", name, err)
		}
	}
}
