package main

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func hasherOf(c *devcluster.Cluster) *event.Hasher {
	return event.NewHasher(must.Get(security.ReadSecret(c.CredentialsFile(security.SecretFile))))
}

// damageLoggedCard changes a byte of a card's hash in a node's log of shard 0.
func damageLoggedCard(t *testing.T, c *devcluster.Cluster, n *devcluster.Node, card string) {
	t.Helper()
	hash := hasherOf(c).Identifier([]byte(card)).Append(nil)
	for _, path := range must.Get(filepath.Glob(filepath.Join(n.DataDir, "shards", "0", "log", "*.log"))) {
		if at := bytes.Index(must.Get(os.ReadFile(path)), hash); at >= 0 {
			file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			_, err := file.WriteAt([]byte{hash[0] ^ 4}, int64(at))
			must.Succeed(t, errors.Join(err, file.Close()))
			return
		}
	}
	t.Fatalf("%s hasn't logged %s", n.Name, card)
}

func TestAnExportOfBucketsPassesOverAReplicaThatKnowsOfItsDamage(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	seats := must.Get(c.Admin.Status(devtest.Context(t))).Shards[0].Seats
	seat := func(i int) *devcluster.Node {
		return c.Nodes[slices.IndexFunc(c.Nodes, func(n *devcluster.Node) bool { return n.Name == seats[i] })]
	}
	damaged, sound, down := seat(0), seat(1), seat(2)
	closed := time.Now().Add(-20 * time.Minute).Format(time.RFC3339)
	for batch := range 40 {
		var events []string
		for i := range 500 {
			events = append(events, fmt.Sprintf(`{"id":"event-%d","type":"auth","time":%q,"fields":{"card":"%[1]d"}}`, batch*500+i, closed))
		}
		call(t, c, sound, http.MethodPost, "/v1/events/batch?timeout_ms=20000", `{"events":[`+strings.Join(events, ",")+`]}`)
	}
	expectOutput(t, c, "recompute", 0)
	down.Kill()
	damageLoggedCard(t, c, damaged, "17750") // most buckets are written before the export comes to it
	devtest.Eventually(t, func() error {
		devtest.Run(t, "audit", "--addr", sound.Addr)
		if status := devtest.Run(t, "status", "--addr", sound.Addr); !strings.Contains(status.Stdout, "rebuild its damaged log") {
			return fmt.Errorf("the damage wasn't found: %+v", status)
		}
		return nil
	})

	for range 10 { // an export passes over the damaged replica during an election anyway
		result := devtest.Run(t, "export", "buckets", "-o", filepath.Join(t.TempDir(), "out"), "--addr", sound.Addr)
		if result.Code != 0 {
			t.Fatal(result.Stderr)
		}
	}
}
