package server

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestTroubleThatComesAndGoesIsSummedUp(t *testing.T) {
	t.Parallel()
	var lines bytes.Buffer
	log, start := troubleLog{log: slog.New(slog.NewTextHandler(&lines, nil)), begins: "down", ends: "up"}, time.Now()
	for look := range 400 { // it flaps for a minute, and is then well
		cause := ""
		if look < 240 && look%2 == 0 {
			cause = "slow"
		}
		log.note(cause, start.Add(time.Duration(look)*lookEvery))
	}
	all := strings.Split(strings.TrimSpace(lines.String()), "\n")
	if len(all) != 13 || !strings.HasSuffix(all[0], "msg=down cause=slow changes=1") || !strings.HasSuffix(all[12], "msg=up last_cause=slow changes=19") {
		t.Errorf("it logged:\n%s", &lines)
	}
}

func TestANodeLogsWhyItFailsItsProbeAndThatItWasPaused(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	expectLog := func(n *devcluster.Node, pattern string) {
		t.Helper()
		devtest.Eventually(t, func() error {
			if log := must.Get(os.ReadFile(n.LogFile)); !regexp.MustCompile(pattern).Match(log) {
				return fmt.Errorf("the log of %s doesn't match %s", n.Name, pattern)
			}
			return nil
		})
	}
	c.Nodes[1].Pause()
	c.Nodes[2].Pause()
	const lost = `msg="not ready" .*waits for a majority of the shard's replicas`
	expectLog(c.Nodes[0], lost)
	time.Sleep(time.Second) // a shorter pause isn't logged
	c.Nodes[1].Resume()
	expectLog(c.Nodes[0], lost+`(?s:.*)msg=ready`)
	expectLog(c.Nodes[1], "the process didn't run")
}
