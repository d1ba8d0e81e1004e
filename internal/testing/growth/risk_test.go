package growth

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// featureFile writes one that counts a card's events, and sums a field unless that is empty.
func featureFile(t *testing.T, summed string) string {
	text := "fields: {card: key, amount: integer, fee: integer}\nfeatures:\n" +
		"  - {name: card_n, events: [auth], by: [card], window: 1h}\n"
	if summed != "" {
		text += fmt.Sprintf("  - {name: card_%[1]s, events: [auth], by: [card], window: 1h, sum: %[1]s}\n", summed)
	}
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// awaitValue lets a feature be flagged or unknown for a while, but never wrong.
func awaitValue(t *testing.T, c *client.Client, card, name string, want int64) {
	t.Helper()
	devtest.Eventually(t, func() error {
		reply, err := c.Counts(t.Context(), client.Query{Fields: []client.Field{client.Text("card", card)}})
		f, _ := reply.Feature(name)
		if f.Status != client.OK {
			return errors.Join(fmt.Errorf("%s of %s is %+v", name, card, f), err)
		}
		if f.Value != want {
			t.Fatalf("%s of %s is %d, want %d", name, card, f.Value, want)
		}
		return nil
	})
}

// loseAChange adds a feature while the last node is down, and resumes from that node. The first is left down, and has the change.
// So has the client. run runs a command. What alsoLose does is lost with the change.
func loseAChange(t *testing.T, alsoLose ...func(*devcluster.Cluster)) (c *devcluster.Cluster, caller *client.Client, run func(args ...string)) {
	t.Helper()
	c = devtest.Start(t, devcluster.Options{Features: featureFile(t, ""), Shards: 2})
	emptied, behind := c.Nodes[1], c.Nodes[2]
	run = func(args ...string) { succeed(t, append(args, "--addr", behind.Addr)) }
	caller = dial(t, behind)
	for i, card := range []string{"A", "A", "Y", "Z"} {
		fields := []client.Field{client.Text("card", card), client.Int("amount", 7), client.Int("fee", 1)}
		_, err := caller.Record(devtest.Context(t), client.Event{ID: fmt.Sprint(i), Type: "auth", Fields: fields})
		must.Succeed(t, err)
	}
	run("audit") // every replica has saved the events

	behind.Kill()
	for _, do := range alsoLose {
		do(c)
	}
	succeed(t, reach(c, "features", "apply", featureFile(t, "amount")))
	awaitValue(t, caller, "A", "card_amount", 14)
	killAll(c)
	must.Succeed(t, errors.Join(os.RemoveAll(emptied.DataDir), emptied.Start(), behind.Start()))
	devtest.Eventually(t, func() error {
		devtest.Run(t, "accept-risk", "all", "--yes", "--addr", behind.Addr)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return behind.WaitReady(ctx)
	})
	devtest.Eventually(t, func() error {
		reply, err := caller.Counts(t.Context(), client.Query{Fields: []client.Field{client.Text("card", "A")}})
		switch f, _ := reply.Feature("card_n"); {
		case f.Status == client.OK:
			t.Fatalf("after the accepted risk, the count is %+v", f)
		case f.Status != client.Stale || f.Reason != "backfilling":
			return errors.Join(fmt.Errorf("the count is %+v", f), err)
		}
		return nil
	})
	return c, caller, run
}

func acceptLoss(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	succeed(t, []string{"accept-loss", "--yes", "--addr", c.Nodes[2].Addr})
}

func TestANodeThatReturnsWithAnAbandonedMapUndoesNoErasure(t *testing.T) {
	t.Parallel()
	c, caller, run := loseAChange(t)
	run("erase", "card=Y", "--yes")
	devtest.Restart(t, c.Nodes[0])
	run("erase", "card=Z", "--yes", "--wait")
	run("features", "apply", featureFile(t, "amount"))
	acceptLoss(t, c)
	awaitValue(t, caller, "Y", "card_n", 0)
	awaitValue(t, caller, "Z", "card_n", 0)
	awaitValue(t, dial(t, c.Nodes[0]), "A", "card_amount", 14)
	run("audit")
}

func TestAClientThatStaysConnectedLeavesAbandonedFeatures(t *testing.T) {
	t.Parallel()
	c, caller, run := loseAChange(t)
	run("features", "apply", featureFile(t, "fee"))
	acceptLoss(t, c)
	awaitValue(t, caller, "A", "card_fee", 2)
}

func TestAcceptLossPrintsTheFeaturesInForceAndSaysToRepeatErasures(t *testing.T) {
	t.Parallel()
	c, _, _ := loseAChange(t)
	for _, args := range [][]string{{"accept-loss"}, {"accept-loss", "--yes"}} {
		devtest.Eventually(t, func() error { // --yes is refused while the shards give each other their events
			result := devtest.Run(t, append(args, "--addr", c.Nodes[2].Addr)...)
			if out := result.Stdout; !strings.Contains(out, "  card_n: ") || strings.Contains(out, "card_amount") || !strings.Contains(out, "Repeat every erasure") {
				return fmt.Errorf("%v gave %+v", args, result)
			}
			return nil
		})
	}
}
