package statuspage

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func record(t *testing.T, c *devcluster.Cluster, id string, fields map[string]any) {
	t.Helper()
	body, err := json.Marshal(map[string]any{"id": id, "type": "auth", "fields": fields})
	must.Succeed(t, err)
	expectStatus(t, c.Admin, c.Nodes[0].Addr, "/v1/events?timeout_ms=30000", string(body), http.StatusOK)
}

// expectStatus posts the body, or gets the path if there is none.
func expectStatus(t *testing.T, caller *admin.Client, addr, path, body string, want int) string {
	t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	response, err := caller.Call(devtest.Context(t), addr, method, path, strings.NewReader(body))
	must.Succeed(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	must.Succeed(t, err)
	if response.StatusCode != want {
		t.Fatalf("%s gave %d, want %d: %s", path, response.StatusCode, want, reply)
	}
	return string(reply)
}

func startAttack(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	load := exec.CommandContext(t.Context(), devtest.Binary(t),
		"load", "--addr", c.Nodes[0].Addr, "--duration", "10m", "--rate", "20", "--scenario", "bot=200")
	must.Succeed(t, load.Start())
	t.Cleanup(func() { _ = load.Wait() }) // it is killed as the test ends
}

func TestAnAttackShowsAndKillingANodeChangesNoAnswer(t *testing.T) {
	const card = `<img src=x onerror=alert(1)>`
	browser := findBrowser(t)
	c := devtest.Start(t, devcluster.Options{})
	page := openTab(t, browser, "http://"+c.Nodes[0].Addr)
	page.expect("#verdict", "All nodes and replicas serve")
	page.expect("#busy-keys", "No key is busy")

	record(t, c, "a", map[string]any{"card": card, "amount": 1 << 53})
	record(t, c, "b", map[string]any{"card": card, "amount": 1})
	const counts = `card_auths_30d 2 ok .* card_spend_24h 9,007,199,254,740,993 ok`
	page.submit("#fields input", card)
	page.expect("#counts", counts)
	page.expect("#watching", regexp.QuoteMeta(card))

	startAttack(t, c)
	page.expect("#busy-keys", `device [0-9a-f]{24} \d{3} \S+ \S+ `)
	page.expect("#rate", `^[12]\d\d$`)
	page.expect("#latency", `s p99 .*s median`)

	c.Nodes[2].Kill()
	page.expect("#verdict", "n3 down.*answers are unaffected")
	page.expect("#nodes", `^n3 \S+ down .* n1 \S+ up 1 of 1`)
	page.expect("#shards .degraded", "^0$")
	page.expect("#rate-plot", "n3 down")
	exact, err := strconv.Atoi(page.expect("#watching", `(\d+) of \d+ reads? exact`)[0])
	must.Succeed(t, err)
	page.expect("#watching", fmt.Sprintf(`: (%d|%d|%d) of`, exact+2, exact+3, exact+4))
	page.expect("#counts", counts)

	c.Nodes[1].Kill()
	page.expect("#verdict", "2 nodes down. No majority in 1 shard:")
	page.expect("#counts", "card_auths_30d (2 stale|– unavailable)")

	devtest.Restart(t, c.Nodes[1:]...)
	page.expect("#verdict", "All nodes and replicas serve")
	c.Nodes[0].Kill()
	page.expect("#verdict", "No answer from n1")
	page.do(chromedp.Click("#lost a"))
	page.expect("#verdict", "n1 down")
}

func TestUnderTLSThePageTakesAReadToken(t *testing.T) {
	browser := findBrowser(t)
	c := devtest.Start(t, devcluster.Options{TLS: true})
	record(t, c, "a", map[string]any{"card": "tok_1"})
	page := openTab(t, browser, "https://"+c.Nodes[0].Addr, trusting(t, c, c.Nodes[0]))
	page.submit("#token", "not-a-token")
	page.expect("#refusal", "unknown or revoked")
	page.submit("#token", readToken(t, c))
	page.expect("#node-summary", "3 of 3 up")
	page.submit("#fields input", "tok_1")
	page.expect("#counts", "card_auths_30d 1 ok")
	page.findHighest("card_auths_30d", "")
	page.expect("#highest-note", "needs a token of the role admin")
}

func readToken(t *testing.T, c *devcluster.Cluster) string {
	t.Helper()
	token, err := security.ReadToken(c.CredentialsFile(security.Read.String() + security.TokenSuffix))
	must.Succeed(t, err)
	return token
}

func TestOnlyThePagesFilesAreOpenToAllAndNoIdentifierShows(t *testing.T) {
	const card = "4242424242424242"
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true, Args: []string{"--recompute-every=1h"}})
	addr, nobody, reader := c.Nodes[0].Addr, admin.NewClient("", c.TLS, ""), admin.NewClient("", c.TLS, readToken(t, c))
	defer nobody.Close()
	defer reader.Close()
	for i := range 20 {
		record(t, c, strconv.Itoa(i), map[string]any{"card": card})
	}
	expectStatus(t, nobody, addr, "/", "", http.StatusOK)
	expectStatus(t, nobody, addr, OverviewPath, "", http.StatusUnauthorized)
	expectStatus(t, reader, addr, SamplePath, "", http.StatusForbidden)
	devtest.Eventually(t, func() error {
		reply := expectStatus(t, reader, addr, OverviewPath, "", http.StatusOK)
		if strings.Contains(reply, card) || !strings.Contains(reply, `"by":["card"]`) {
			return fmt.Errorf("the overview should list the card, and only by its hash: %s", reply)
		}
		return nil
	})
	metrics := expectStatus(t, reader, addr, "/metrics", "", http.StatusOK)
	for _, line := range []string{
		`home_events_total 20\n`, `late_calls_total \d`, `reply_duration_seconds_bucket{le="4.194304"} [1-9]`,
	} {
		if !regexp.MustCompile(`\nvelocity_replica_` + line).MatchString(metrics) {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestAnotherSitesPageCannotReadTheOverview(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	for path, want := range map[string]int{
		"/": http.StatusOK, OverviewPath: http.StatusForbidden, SamplePath: http.StatusForbidden,
	} {
		request, err := http.NewRequestWithContext(devtest.Context(t), http.MethodGet, "http://"+c.Nodes[0].Addr+path, nil)
		must.Succeed(t, err)
		request.Header.Set("Sec-Fetch-Site", "same-site")
		response, err := http.DefaultClient.Do(request)
		must.Succeed(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s gave %d, want %d", path, response.StatusCode, want)
		}
		if policy := response.Header.Get("Content-Security-Policy"); want == http.StatusOK && policy != contentPolicy {
			t.Errorf("the page's policy is %q", policy)
		}
	}
}

func TestInALargeClusterTroubleComesFirst(t *testing.T) {
	browser, c := findBrowser(t), newFakeCluster(t, 300)
	c.servers[249].Close()
	mux := http.NewServeMux()
	mux.Handle("/", Files())
	mux.HandleFunc(OverviewPath, c.pages[0].ServeOverview)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	page := openTab(t, browser, server.URL)
	page.expect("#about", "every 6 s")
	page.expect("#node-summary", "299 of 300 up")
	page.expect("#nodes", `^n250 \S+ down`)
	page.expect("#shard-summary", "100 of 100 have a majority")
	page.expect("#busy-keys", "No key is busy")
}
