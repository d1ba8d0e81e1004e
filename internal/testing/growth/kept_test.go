package growth

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnErasureWaitsUntilAReturningNodeHasHandedBackItsLogs(t *testing.T) {
	t.Parallel()
	c, caller, run := loseAChange(t, func(c *devcluster.Cluster) {
		writer := dial(t, c.Nodes[0])
		defer writer.Close()
		for i, card := range []string{"L", "L", "Y"} {
			e := client.Event{ID: fmt.Sprint("lost", i), Type: "auth", Fields: []client.Field{client.Text("card", card)}}
			devtest.Eventually(t, func() error {
				_, err := writer.Record(devtest.Context(t), e)
				return err
			})
		}
	})
	returning, addr := c.Nodes[0], c.Nodes[2].Addr
	preview := []string{"erase", "card=Y", "--addr", addr}
	expectOutput(t, preview, returning.Name+" didn't answer")

	devtest.Restart(t, returning)
	kept := filepath.Join(returning.DataDir, "shards", "kept")
	expectOutput(t, []string{"status", "--addr", addr}, filepath.Join(kept, "control"))

	run("erase", "card=Y", "--yes", "--wait")
	if logs := must.Get(os.ReadDir(kept)); len(logs) != 1 || !strings.HasPrefix(logs[0].Name(), "control") {
		t.Errorf("after the erasure, the node keeps %v", logs)
	}
	acceptLoss(t, c)
	awaitValue(t, caller, "L", "card_n", 2) // only a kept log had these
	awaitValue(t, caller, "A", "card_n", 2)
	awaitValue(t, caller, "Y", "card_n", 0)
}

func TestAnOperatorIsToldOfAKeptLogThatHoldsUpAnErasure(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile(t, "")})
	n := c.Nodes[0]
	kept := filepath.Join(n.DataDir, "shards", "kept", "99.1")
	must.Succeed(t, os.MkdirAll(filepath.Dir(kept), 0o700))
	must.Succeed(t, os.WriteFile(kept, nil, 0o600)) // it stays, as the node must read an unknown shard's log, and can't list a file
	devtest.Restart(t, n)
	expectOutput(t, reach(c, "status"), kept)
	expectOutput(t, reach(c, "erase", "card=Y"), n.Name+" keeps "+kept)
}

func expectOutput(t *testing.T, args []string, text string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if result := devtest.Run(t, args...); !strings.Contains(result.Stdout, text) {
			return fmt.Errorf("%v gave %+v, which lacks %q", args, result, text)
		}
		return nil
	})
}
