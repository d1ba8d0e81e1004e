package growth

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestAnOperatorIsToldOfAKeptLogBeforeAnErasureRemovesIt(t *testing.T) {
	t.Parallel()
	c, _, run := loseAChange(t)
	returning, addr := c.Nodes[0], c.Nodes[2].Addr
	preview := []string{"erase", "card=Y", "--addr", addr}
	expectOutput(t, preview, returning.Name+" didn't answer")

	devtest.Restart(t, returning)
	kept := filepath.Join(returning.DataDir, "shards", "kept", "0.1")
	expectOutput(t, []string{"status", "--addr", addr}, kept)
	expectOutput(t, preview, returning.Name+" would delete all of "+kept)
	must.Get(os.Stat(filepath.Join(kept, "MANIFEST")))

	run("erase", "card=Y", "--yes", "--wait")
	if _, err := os.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after the erasure, looking for the kept log gave %v", err)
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
