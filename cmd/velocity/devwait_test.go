package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestDevSaysWhatItsNodesWaitFor(t *testing.T) {
	t.Parallel()
	first := startDev(t, devFolder(t), "--port=0")
	first.stop(t, syscall.SIGTERM)
	for _, n := range first.Nodes[1:] {
		must.Succeed(t, os.RemoveAll(n.DataDir))
	}
	_, outputFile := background(t, first.Args...)
	devtest.Eventually(t, func() error {
		if output := must.Get(os.ReadFile(outputFile)); !strings.Contains(string(output), "accept-risk") {
			return fmt.Errorf("it has said only:\n%s", output)
		}
		return nil
	})
}
