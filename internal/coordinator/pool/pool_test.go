package pool_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func dial(t *testing.T, addrs []string) *client.Client {
	caller, err := client.Dial(devtest.Context(t), client.Options{Addrs: addrs, Lanes: 3})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(caller.Close)
	return caller
}

// record returns a card's count, or zero if that isn't exact.
func record(ctx context.Context, t *testing.T, caller *client.Client, id, card string) int64 {
	reply, err := caller.Record(ctx, client.Event{ID: id, Type: "auth", Fields: []client.Field{client.Text("card", card)}})
	count, _ := reply.Feature("card_auths_1h")
	if err != nil || count.Status != client.OK {
		t.Errorf("event %s: %+v, %v", id, count, err)
	}
	return count.Value
}

func TestAPoolStartsWithANodeDownAndUsesItWhenItIsBack(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{})
	c.Nodes[0].Kill()
	caller := dial(t, c.Addrs()[:2])
	first := record(devtest.Context(t), t, caller, "a", "card")
	devtest.Restart(t, c.Nodes[0])
	c.Nodes[1].Kill()
	// This needs n1, which was down at the dial, and n3, which only the map named.
	if second := record(devtest.Context(t), t, caller, "b", "card"); first != 1 || second != 2 {
		t.Errorf("the counts were %d and %d", first, second)
	}
}

func TestAClientOnFrontThreadsDependsOnNoNode(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{})
	for _, direct := range []bool{false, true} {
		fronts := must.Get(realhost.StartProxyFronts())
		t.Cleanup(fronts.Close)
		caller := client.Over(must.Get(pool.Dial(devtest.Context(t), pool.Options{Addrs: c.Addrs(), Direct: direct, Threads: fronts.All()})), nil)
		t.Cleanup(caller.Close)
		for i, n := range c.Nodes {
			card := fmt.Sprint(direct, i)
			record(devtest.Context(t), t, caller, card+"-before", card)
			n.Pause()
			if count := record(devtest.Context(t), t, caller, card+"-during", card); count != 2 {
				t.Errorf("direct: %v; with node %d paused, the count is %d", direct, i, count)
			}
			n.Resume()
		}
	}
}

func TestCallsStartedTogetherAreAllSent(t *testing.T) {
	caller := dial(t, devtest.Start(t, devcluster.Options{Nodes: 1}).Addrs())
	for _, count := range []int{0, 1, 300} {
		var pending sync.WaitGroup
		calls := make([]client.Call, count)
		pending.Add(count)
		caller.Together(func() {
			for i := range calls {
				calls[i].Timeout, calls[i].Done = client.MaxTimeout, func(*client.Call) { pending.Done() }
				e := client.Event{ID: fmt.Sprint(count, "-", i), Type: "auth", Fields: []client.Field{client.Text("card", "c")}}
				if err := caller.StartRecord(&calls[i], &e); err != nil {
					t.Fatal(err)
				}
			}
		})
		pending.Wait()
	}
	if count := record(devtest.Context(t), t, caller, "last", "c"); count != 302 {
		t.Errorf("the count is %d", count)
	}
}

func TestCallsAcrossLanesOfAClusterThatIsDialledLazily(t *testing.T) {
	const nodes, cards, attempts = 17, 40, 20
	c := devtest.Start(t, devcluster.Options{Nodes: nodes, Shards: nodes})
	caller, ctx := dial(t, c.Addrs()[:1]), devtest.Context(t)
	var senders sync.WaitGroup
	for card := range cards {
		senders.Go(func() {
			var got, want []int64
			for n := range int64(attempts) {
				got, want = append(got, record(ctx, t, caller, fmt.Sprint(card, "-", n), fmt.Sprint(card))), append(want, n+1)
			}
			if !slices.Equal(got, want) {
				t.Errorf("card %d counted %v", card, got)
			}
		})
	}
	senders.Wait()
}
