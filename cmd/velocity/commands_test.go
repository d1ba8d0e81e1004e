package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func expect(t *testing.T, code int, output string, args ...string) devtest.Result {
	t.Helper()
	result := devtest.Run(t, args...)
	if result.Code != code || !strings.Contains(result.Stdout+result.Stderr, output) {
		t.Errorf("%q should exit %d with %q, and gave %+v", args, code, output, result)
	}
	return result
}

func expectEventually(t *testing.T, output string, args ...string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if result := devtest.Run(t, args...); !strings.Contains(result.Stdout, output) {
			return fmt.Errorf("%q should print %q, and gave %+v", args, output, result)
		}
		return nil
	})
}

func TestOperatingAClusterThatLosesNodes(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	addr := "--addr=" + c.Nodes[0].Addr
	event := fmt.Sprintf(`{"id": "e", "type": "auth", "time": %d, "fields": {"card": "c"}}`,
		time.Now().Add(-10*time.Minute).UnixMilli())
	response, err := c.Admin.Call(devtest.Context(t), c.Nodes[0].Addr, http.MethodPost, "/v1/events?timeout_ms=30000",
		strings.NewReader(event))
	must.Succeed(t, err)
	must.Succeed(t, response.Body.Close())

	expect(t, 0, "Recomputed 12 replicas of 4 shards", "recompute", addr)
	var audit admin.Audit
	must.Succeed(t, json.Unmarshal([]byte(expect(t, 0, "", "audit", addr, "--json").Stdout), &audit))
	if audit.Compared["card_auths_1h"] != 3 {
		t.Errorf("one closed bucket on three replicas gave %+v", audit)
	}
	expect(t, exitFailed, "no shard was resumed", "accept-risk", "all", "--yes", addr)

	c.Nodes[2].Kill()
	expect(t, 0, "degraded (n3 is down)", "status", addr)
	expect(t, 0, "Not recomputed on n3, shard 0 and 3 more", "recompute", addr)
	expect(t, exitFailed, "4 replicas couldn't be compared", "audit", addr)

	// With n3 gone and n2 emptied, nothing proves that n1 has every event.
	c.Nodes[1].Kill()
	must.Succeed(t, os.RemoveAll(c.Nodes[1].DataDir))
	must.Succeed(t, c.Nodes[1].Start())
	expectEventually(t, "0 ok, 0 degraded, 4 unavailable", "status", addr)
	expect(t, exitFailed, "add --yes", "accept-risk", "all", addr)
	devtest.Eventually(t, func() error {
		accepted := devtest.Run(t, "accept-risk", "all", "--yes", addr)
		if status := devtest.Run(t, "status", addr); !strings.Contains(status.Stdout, "4 degraded") {
			return fmt.Errorf("after %+v:\n%s", accepted, status.Stdout)
		}
		return nil
	})
}

func TestMistakesAreExplained(t *testing.T) {
	dir := t.TempDir()
	creds, badFeatures := filepath.Join(dir, "creds"), filepath.Join(dir, "bad.yaml")
	expect(t, 0, "The credentials are in", "certs", "--dir", creds, "--peers=a=127.0.0.1:1", "--caller=scorer=record")
	must.Succeed(t, os.WriteFile(badFeatures, []byte("fields:\n  card: kye\n"), 0o600))
	serve := func(args ...string) []string {
		return append([]string{
			"serve", "--name=a", "--data-dir", filepath.Join(dir, "data"), "--secret-file", filepath.Join(creds, "secret"),
		}, args...)
	}
	expect(t, exitFailed, "needs TLS", serve("--listen=:0", "--advertise=127.0.0.1:1")...)
	expect(t, exitFailed, "belongs to node a", serve("--name=b", "--listen=127.0.0.1:0")...)
	expect(t, exitFailed, "--peers doesn't list a", serve("--peers=b=127.0.0.1:1")...)
	expect(t, exitFailed, "at least 256 MiB", serve("--memory=255MiB")...)
	expect(t, exitFailed, "bad.yaml", serve("--features", badFeatures)...)
	expect(t, exitFailed, "--secret-file", "serve", "--name=a", "--data-dir", dir)
	expect(t, exitFailed, "1 to 300 nodes", "dev", "--nodes=301", "--dir", dir)
	expect(t, exitFailed, "isn't one of [read record client-read client admin]", "certs", "--dir", creds, "--caller=x=root")
	expect(t, exitUsage, "did you mean", "stauts")
}
