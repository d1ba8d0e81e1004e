package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

var everyRole = append([]security.Role{security.Nobody}, security.TokenRoles...)

func TestASecuredCluster(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{TLS: true, Args: []string{"--log-level=debug"}})
	t.Run("HTTP follows roles", func(t *testing.T) { testHTTPRoles(t, c) })
	t.Run("gRPC follows roles", func(t *testing.T) { testGRPCRoles(t, c) })
	t.Run("the Go client follows roles", func(t *testing.T) { testClientRoles(t, c) })
	t.Run("plain text is told to use TLS", func(t *testing.T) { testPlainText(t, c) })
	t.Run("only its certificate can act as a node", func(t *testing.T) { testActingAsANode(t, c) })
	t.Run("admin actions are logged", func(t *testing.T) { testAdminLog(t, c) })
	t.Run("a card number is left nowhere", func(t *testing.T) { testCardNumber(t, c) })
	t.Run("credentials reload", func(t *testing.T) { testReload(t, c) })
}

// byRole picks the result that a role should get when another is needed.
func byRole[T any](has, needs security.Role, allowed, stranger, forbidden T) T {
	switch {
	case has.Includes(needs):
		return allowed
	case has == security.Nobody:
		return stranger
	}
	return forbidden
}

func testHTTPRoles(t *testing.T, c *devcluster.Cluster) {
	for _, route := range []struct {
		path, body string
		needs      security.Role
	}{
		{"/healthz", "", security.Nobody},
		{"/metrics", "", security.Read},
		{countsPath, aQuery, security.Read},
		{eventsPath, anEvent, security.Record},
		{"/v1/explain", `{"feature": "card_auths_1m", "fields": {"card": "tok_1"}}`, security.Read},
		{"/v1/features", "", security.Read},
		{"/v1/admin/explain", `{"feature": "card_auths_1m", "fields": {"card": "tok_1"}, "with_fields": true}`, security.Admin},
		{"/v1/admin/erase", `{"fields": {"card": "tok_erased"}}`, security.Admin},
		{"/v1/admin/status", "", security.Admin},
		{"/v1/admin/history/cluster", "", security.Admin},
		{"/debug/pprof/heap", "", security.Admin},
	} {
		for _, role := range everyRole {
			want := byRole(role, route.needs, http.StatusOK, http.StatusUnauthorized, http.StatusForbidden)
			caller := bearer(c, 0, tokenOf(t, c, role))
			caller.expect(t, route.path, route.body, want)
			caller.after(t, adminOf(c, 0)).expect(t, route.path, route.body, want)
		}
	}
}

func testGRPCRoles(t *testing.T, c *devcluster.Cluster) {
	conn, err := grpc.NewClient(c.Nodes[1].Addr, grpc.WithTransportCredentials(credentials.NewTLS(c.TLS)))
	must.Succeed(t, err)
	defer conn.Close()
	service := pb.NewVelocityServiceClient(conn)
	for _, role := range everyRole {
		ctx := metadata.AppendToOutgoingContext(devtest.Context(t), "authorization", "Bearer "+tokenOf(t, c, role))
		_, read := service.Counts(ctx, &pb.CountsRequest{})
		_, write := service.Record(ctx, &pb.RecordRequest{Id: "g1", Type: "auth"})
		for needs, err := range map[security.Role]error{security.Read: read, security.Record: write} {
			if want := byRole(role, needs, codes.OK, codes.Unauthenticated, codes.PermissionDenied); status.Code(err) != want {
				t.Errorf("%v calling for %v: got %v, want %v", role, needs, err, want)
			}
		}
	}
}

func dial(t *testing.T, c *devcluster.Cluster, role security.Role) (*client.Client, error) {
	caller, err := client.Dial(devtest.Context(t), client.Options{
		Addrs: c.Addrs(), TLS: c.TLS, Token: tokenOf(t, c, role), Lanes: 1,
	})
	if err == nil {
		t.Cleanup(caller.Close)
	}
	return caller, err
}

func testClientRoles(t *testing.T, c *devcluster.Cluster) {
	event := client.Event{ID: "c1", Type: "auth", Fields: []client.Field{client.Text("card", "tok_1")}}
	for role, want := range map[security.Role]error{
		security.Nobody: link.ErrRefused, security.Read: client.ErrReadOnly, security.Record: nil,
		security.ClientRead: client.ErrReadOnly, security.Client: nil, security.Admin: nil,
	} {
		caller, err := dial(t, c, role)
		if err == nil {
			_, err = caller.Record(devtest.Context(t), event)
		}
		if !errors.Is(err, want) {
			t.Errorf("%v: got %v, want %v", role, err, want)
		}
	}

	// The nodes enforce the role too, for a client that doesn't check it.
	options := pool.Options{Addrs: c.Addrs(), TLS: c.TLS, Token: tokenOf(t, c, security.ClientRead), Lanes: 1}
	checked, err := pool.Dial(devtest.Context(t), options)
	must.Succeed(t, err)
	checked.Close()
	unchecked := client.Over(pool.New(options, checked.Map(), checked.Hasher()), nil)
	defer unchecked.Close()
	event.Fields[0] = client.Text("card", "tok_read_only")
	if reply, _ := unchecked.Record(t.Context(), event); reply.Outcome == client.Stored {
		t.Error("a read token stored an event")
	}
	if reply := adminOf(c, 0).expect(t, countsPath, `{"fields": {"card": "tok_read_only"}}`, http.StatusOK); strings.Contains(reply, `"value":1`) {
		t.Errorf("a read token's event counts: %s", reply)
	}
}

func testPlainText(t *testing.T, c *devcluster.Cluster) {
	plain := adminOf(c, 0)
	plain.tls = nil
	if reply := plain.expect(t, countsPath, aQuery, http.StatusBadRequest); !strings.Contains(reply, "tls_required") {
		t.Error(reply)
	}
	_, err := client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs(), Token: c.Token})
	if !strings.Contains(fmt.Sprint(err), "only TLS") {
		t.Errorf("the Go client got %v", err)
	}
}

func testActingAsANode(t *testing.T, c *devcluster.Cluster) {
	m, err := c.Admin.Map(devtest.Context(t))
	must.Succeed(t, err)
	asNode := func(name string) *tls.Config {
		node, err := security.Load(c.CredentialsFile(""), name)
		must.Succeed(t, err)
		return node.PeerTLS()
	}
	hello := link.NewHello(m, 2, 1)
	hello.Peer, hello.Name, hello.Token = true, "n2", c.Token
	hello.MapVersion, hello.MapStamp = 0, "" // without a map, it needs no digest
	for who, config := range map[string]*tls.Config{"an admin": c.TLS, "n3": asNode("n3"), "n2": asNode("n2")} {
		conn, _, err := link.Dial(devtest.Context(t), c.Nodes[0].Addr, config, hello)
		if err == nil {
			conn.Close()
		}
		if errors.Is(err, link.ErrRefused) != (who != "n2") {
			t.Errorf("%s acting as n2: %v", who, err)
		}
	}
}

func testAdminLog(t *testing.T, c *devcluster.Cluster) {
	_, err := c.Admin.Recompute(devtest.Context(t))
	must.Succeed(t, err)
	log, err := os.ReadFile(c.Nodes[0].LogFile)
	must.Succeed(t, err)
	if !bytes.Contains(log, []byte(`level=INFO msg="admin action" node=n1 caller=admin`)) ||
		!bytes.Contains(log, []byte("url=/v1/admin/recompute")) {
		t.Errorf("the log has no such action:\n%s", log)
	}
	if bytes.Contains(log, []byte(c.Token)) {
		t.Error("the log has the token")
	}
}

func testCardNumber(t *testing.T, c *devcluster.Cluster) {
	const number = "4111111111111111"
	outputs, caller := map[string]string{}, adminOf(c, 0)
	for i, value := range []string{`"#"`, `#`, `#.5`, `["#"]`, `"#@example.com"`, `"#` + strings.Repeat("x", 2000) + `"`, `"#`} {
		fields := `{"card": $, "device": $, "account": $, "merchant": $, "ip": $, "email": $}`
		fields = strings.ReplaceAll(fields, "$", strings.ReplaceAll(value, "#", number))
		for _, kind := range []string{"auth", "login", "undeclared"} {
			_, outputs[fmt.Sprint(kind, i)] = caller.call(t, eventsPath,
				fmt.Sprintf(`{"id": "%s%d", "type": %[1]q, "fields": %[3]s}`, kind, i, fields))
		}
		_, outputs[fmt.Sprint("read", i)] = caller.call(t, countsPath, `{"fields": `+fields+`}`)
	}
	if !strings.Contains(outputs["auth0"], `"stored"`) {
		t.Fatal(outputs["auth0"])
	}
	_, outputs["audit"] = caller.call(t, "/v1/admin/audit", "{}")
	_, outputs["status"] = caller.call(t, "/v1/admin/status", "")
	_, outputs["metrics"] = caller.call(t, "/metrics", "")
	must.Succeed(t, filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && !entry.IsDir() {
			contents, _ := os.ReadFile(path) // a running node may have removed it
			outputs[path] = string(contents)
		}
		return nil
	}))
	for name, output := range outputs {
		if strings.Contains(output, number) {
			t.Errorf("the card number is in %s", name)
		}
	}
}

func testReload(t *testing.T, c *devcluster.Cluster) {
	reader := bearer(c, 0, tokenOf(t, c, security.ClientRead)).after(t, adminOf(c, 0))
	connected, err := dial(t, c, security.ClientRead)
	must.Succeed(t, err)
	must.Succeed(t, security.Issue(c.CredentialsFile(""), security.Order{Nodes: map[string][]string{"n1": nil}, Lifetime: time.Hour}))
	tokens, err := os.ReadFile(c.CredentialsFile(security.TokensFile))
	must.Succeed(t, err)
	must.Succeed(t, security.WritePrivate(c.CredentialsFile(security.TokensFile),
		bytes.Replace(tokens, []byte("\nclient-read "), []byte("\n# "), 1)))

	devtest.Eventually(t, func() error {
		if code, _ := reader.call(t, countsPath, aQuery); code != http.StatusUnauthorized {
			return errors.New("the revoked token still works over HTTP")
		}
		reply, _ := connected.Counts(t.Context(), client.Query{Fields: []client.Field{client.Text("card", "tok_1")}})
		if f, _ := reply.Feature("card_auths_1m"); f.Status != client.Unavailable {
			return errors.New("the revoked token still works on its open links")
		}
		return nil
	})
	conn, err := tls.Dial("tcp", c.Nodes[0].Addr, c.TLS)
	must.Succeed(t, err)
	defer conn.Close()
	if expiry := conn.ConnectionState().PeerCertificates[0].NotAfter; time.Until(expiry) > time.Hour {
		t.Errorf("the node still shows the certificate that ends at %v", expiry)
	}
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
}

func TestAWebPageCannotDriveALoopbackCluster(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Args: []string{"--allowed-hosts=counts.example"}})
	addr := c.Nodes[0].Addr
	for want, callers := range map[int][]map[string]string{
		http.StatusOK: {
			nil,
			{"Origin": "http://" + addr},
			{"Sec-Fetch-Site": "same-origin"},
			{"Host": "localhost:7400"},
			{"Host": "[::1]:7400"},
			{"Host": "counts.example"},
		},
		http.StatusForbidden: {
			{"Origin": "https://other.example"},
			{"Origin": "null"},
			{"Sec-Fetch-Site": "cross-site"},
			{"Sec-Fetch-Site": "same-site"},
			{"Host": "rebound.example:7400", "Origin": "http://rebound.example:7400", "Sec-Fetch-Site": "same-origin"},
		},
	} {
		for _, headers := range callers {
			web{addr: addr, headers: headers}.expect(t, eventsPath, anEvent, want)
			web{addr: addr, headers: headers}.after(t, web{addr: addr}).expect(t, eventsPath, anEvent, want)
			web{addr: addr, headers: headers}.expect(t, "/v1/admin/status", "", want)
		}
	}
}
