package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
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

// loggedFor returns what a node logs of some requests, each a client's address, a method and a URL.
func loggedFor(t *testing.T, requests ...string) string {
	var log strings.Builder
	s := unstarted(Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	routes := http.NewServeMux()
	for _, pattern := range []string{
		"POST /v1/admin/erase", "POST /v1/explain", "POST /v1/admin/init", "POST /v1/admin/nodes/{action}", "GET /v1/admin/history/tail",
		"POST /v1/admin/features/if-version/{version}",
	} {
		routes.Handle(pattern, http.NotFoundHandler())
	}
	for _, request := range requests {
		words := strings.Fields(request)
		r := httptest.NewRequestWithContext(withConnection(t.Context(), new(connection)), words[1], words[2], nil)
		r.RemoteAddr = words[0]
		s.adminAction(routes).ServeHTTP(httptest.NewRecorder(), r)
	}
	return log.String()
}

func TestNoPartOfAMistakenRequestBringsAnIdentifierIntoTheLog(t *testing.T) {
	const card = "4000056655665556"
	for _, request := range []string{
		"POST /v1/admin/erase?card=%", "POST /v1/admin/erase?%", "POST /v1/admin/erase?name=%", "POST /v1/admin/erase?count=%",
		"POST /v1/admin/erase/%", "GET /v1/explain?card=%", "POST /v1/admin/nodes/%", "% /v1/admin/erase", "GET /debug/pprof/%",
		"POST /v1/admin/features/if-version/%",
	} {
		if log := loggedFor(t, "192.0.2.1:1 "+strings.ReplaceAll(request, "%", card)); strings.Contains(log, card) || !strings.Contains(log, "192.0.2.1") {
			t.Errorf("%s is logged as %q", request, log)
		}
	}
}

func TestAnActionWhosePathHasAVariablePartIsLoggedByItsRoute(t *testing.T) {
	if log := loggedFor(t, "192.0.2.1:1 POST /v1/admin/features/if-version/7"); !strings.Contains(log, "/v1/admin/features/if-version/") {
		t.Errorf("the log has %q", log)
	}
}

func TestARepeatedActionIsLoggedForEachHost(t *testing.T) {
	for _, request := range []string{" GET /v1/admin/history/tail?shard=2", " POST /v1/admin/init?standby=true"} {
		log := loggedFor(t, "192.0.2.1:1"+request, "192.0.2.2:1"+request)
		if strings.Count(log, strings.Fields(request)[1]) != 2 || !strings.Contains(log, "192.0.2.2") {
			t.Errorf("the log of%s from two hosts is %q", request, log)
		}
	}
}
