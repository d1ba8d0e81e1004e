package growth

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestAnErasureWaitsUntilAReturningNodeHasHandedBackItsLogs(t *testing.T) {
	t.Parallel()
	c, _, run := loseAChange(t)
	returning, addr := c.Nodes[0], c.Nodes[2].Addr
	preview := []string{"erase", "card=Y", "--addr", addr}
	expectOutput(t, preview, returning.Name+" didn't answer")

	devtest.Restart(t, returning)
	kept := filepath.Join(returning.DataDir, "shards", "kept")
	expectOutput(t, []string{"status", "--addr", addr}, filepath.Join(kept, "control"))

	run("erase", "card=Y", "--yes", "--wait")
	if logs := must.Get(os.ReadDir(kept)); len(logs) != 1 {
		t.Errorf("after the erasure, the node keeps %v", logs)
	}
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
