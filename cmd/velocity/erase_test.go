package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// pay sends an auth from one device.
func pay(t *testing.T, c *devcluster.Cluster, id, card string, amount int) {
	t.Helper()
	body := fmt.Sprintf(`{"id": %q, "type": "auth", "fields": {"card": %q, "device": "d1", "amount": %d}}`, id, card, amount)
	call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
}

func call(t *testing.T, c *devcluster.Cluster, n *devcluster.Node, method, path, body string) string {
	t.Helper()
	response, err := c.Admin.Call(devtest.Context(t), n.Addr, method, path, strings.NewReader(body))
	must.Succeed(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	must.Succeed(t, err)
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s answered %s: %s", path, response.Status, reply)
	}
	return string(reply)
}

func explanation(t *testing.T, c *devcluster.Cluster, arguments string) (report explain.Report) {
	t.Helper()
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, "explain --json "+arguments, 0)), &report))
	return report
}

// filesWith lists the nodes' files that hold a hash, as bytes or as text.
func filesWith(t *testing.T, c *devcluster.Cluster, hash string) (paths []string) {
	t.Helper()
	raw, err := hex.DecodeString(hash)
	must.Succeed(t, err)
	must.Succeed(t, filepath.WalkDir(c.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, raw) || bytes.Contains(data, []byte(hash)) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestExplainPagesThroughEventsAndRefusesMistakes(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3})
	for i := range 5 {
		pay(t, c, fmt.Sprint("order-", i), fmt.Sprint("c", i%4), 100)
		if i == 2 {
			expectOutput(t, c, "recompute", 0)
		}
	}
	c.Nodes[2].Kill()
	expectOutput(t, c, "explain card_spend_24h card=c0", 0, "card_spend_24h is 200", `"order-0"`, `"order-4"`, "batch")
	expectOutput(t, c, "explain card_spend_24h card=unseen", 0, "is 0", "0 events")

	ids := map[string]bool{}
	for cursor, more := "", true; more; more = cursor != "" {
		report := explanation(t, c, "device_cards_10m device=d1 --limit 2 --cursor="+cursor)
		cursor = report.Next
		if *report.Value != 4 || len(report.Events) > 2 {
			t.Fatalf("got %+v", report)
		}
		for _, e := range report.Events {
			ids[*e.ID] = true
		}
	}
	if len(ids) != 5 {
		t.Errorf("the pages list %v", ids)
	}

	for command, complaint := range map[string]string{
		"explain nope card=c0":                       `"nope" is not declared`,
		"explain card_auths_1m c0":                   "NAME=VALUE",
		"explain device_merchant_auths_7d device=d1": "device and merchant",
		"explain ip_events_1m ip=here":               "not an IPv4",
		"explain card_auths_1m card=c0 --cursor x":   "cursor must be",
		"explain card_auths_1m card=c0 --limit 501":  "from 1 to 500",
		"erase card=c0":                              "--yes",
		"erase country=NL --yes":                     "must have a value, and be of the type",
		"erase card= --yes":                          "must have a value",
	} {
		expectOutput(t, c, command, 1, complaint)
	}
}

func TestAnErasedCardStaysGone(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 4})
	pay(t, c, "other", "bystander", 1)
	for i := range 30 {
		pay(t, c, fmt.Sprint("order-", i), "erased", 100)
		if i == 25 {
			expectOutput(t, c, "recompute", 0)
		}
	}
	hash := explanation(t, c, "device_cards_10m device=d1").Events[0].Member
	backup := filepath.Join(t.TempDir(), "events.jsonl")
	expectOutput(t, c, "export events -o "+backup, 0)
	if filesWith(t, c, hash) == nil {
		t.Fatal("the search doesn't find a hash that is there")
	}

	c.Nodes[2].Kill()
	var stored int
	report := expectOutput(t, c, "erase card=erased --yes", 0, "n3") // it takes more tombstones if the dead node led the control shard
	_, counts, _ := strings.Cut(report, "Erasures: ")
	must.Get(fmt.Sscanf(counts, "%d stored", &stored))
	if stored == 0 || !strings.Contains(report, fmt.Sprint(stored, " in effect, 0 gone")) {
		t.Errorf("it said %s", report)
	}
	expectOutput(t, c, "explain card_auths_30d card=erased", 0, "is 0")
	devtest.Restart(t, c.Nodes[2])
	expectGone := func() {
		t.Helper()
		expectOutput(t, c, "erase --wait", 0, fmt.Sprint(stored, " gone from every disk"))
		paths := filesWith(t, c, hash)
		if paths != nil || strings.Contains(expectOutput(t, c, "export events", 0, "order-7"), hash) {
			t.Fatalf("the hash is in the export, or in %v", paths)
		}
		expectOutput(t, c, "explain card_auths_30d card=erased", 0, "is 0")
		expectOutput(t, c, "explain device_cards_10m device=d1", 0, "is 1")
		expectOutput(t, c, "explain device_events_24h device=d1", 0, "is 31")
		expectOutput(t, c, "audit", 0)
	}
	expectGone()

	expectOutput(t, c, "import "+backup, 0)
	c.Nodes[1].Kill()
	must.Succeed(t, os.RemoveAll(c.Nodes[1].DataDir))
	devtest.Restart(t, c.Nodes...)
	pay(t, c, "order-7", "erased", 100) // which is stamped anew
	expectGone()

	pay(t, c, "new", "erased", 7)
	expectOutput(t, c, "explain card_auths_30d card=erased", 0, "is 1", `"new"`)
	log, _ := os.ReadFile(c.Nodes[0].LogFile)
	if !bytes.Contains(log, []byte("/v1/admin/erase")) || !bytes.Contains(log, []byte("erasing identifiers")) {
		t.Errorf("the erasure wasn't logged:\n%s", log)
	}
}
