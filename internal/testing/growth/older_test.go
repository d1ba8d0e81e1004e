package growth

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestFoldersThatOneShardKnowsToBeOlderCountAsLostInAll(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	older, third := c.Nodes[:2], c.Nodes[2]
	record(t, dial(t, c.Nodes[0]), 5)
	time.Sleep(time.Second) // the logs come to rest
	for _, n := range older {
		n.Pause()
		replaceFolder(t, n.DataDir+".copy", n.DataDir)
		n.Resume()
	}
	join(t, c, "").Kill()   // only the control shard logs that
	time.Sleep(time.Second) // the third node saves what it has heard
	third.Kill()
	record(t, dial(t, c.Nodes[0]), 10)
	killAll(c)

	for _, n := range older {
		replaceFolder(t, n.DataDir, n.DataDir+".copy")
		must.Succeed(t, errors.Join(n.ForgetWitness(), n.Start()))
	}
	must.Succeed(t, third.Start())
	awaitStatus(t, c, "lost their data")
	for range 3 {
		expectNoCount(t, dial(t, c.Nodes[0]))
	}
}
