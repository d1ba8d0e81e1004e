package admin

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/testing/must"
)

func (n *fakeNode) changeMap(_ context.Context, change func(*cluster.Map) (*cluster.Map, error)) (err error) {
	if n.changing != nil {
		n.changing()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changed, err = change(cmp.Or(n.changed, n.m))
	return err
}

// This machine's clock stands for that of the node that is asked.
func TestErasuresAndAuditsGoByTheAgreedTime(t *testing.T) {
	for _, ahead := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			client, fakes := startFakes(t)
			fakes[0].wrongClock, fakes[1].ahead, fakes[2].ahead = true, ahead, ahead
			erasure := must.Get(client.Erase(t.Context(), EraseRequest{Fields: Fields{"card": "c"}}))
			must.Get(client.Audit(t.Context()))
			for what, at := range map[string]time.Time{"the erasure": erasure.At, "the audit": time.UnixMilli(fakes[1].asOf)} {
				if off := at.Sub(time.Now().Add(ahead)); off.Abs() > time.Hour {
					t.Errorf("%s is %v off the cluster's time", what, off)
				}
			}
		})
	}
}

func TestNothingIsErasedWithoutAnAgreedTime(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	client.Patience = 0
	for _, n := range fakes {
		n.wrongClock = true
	}
	if _, err := client.Erase(t.Context(), EraseRequest{Fields: Fields{"card": "c"}}); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("got %v", err)
	}
	for _, n := range fakes {
		if n.changed != nil {
			t.Error("a tombstone was stored")
		}
	}
}

func TestAToolLeavesANodeWhoseMapIsOld(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	newer := must.Get(control.Erase(fakes[0].m, event.TombstoneList{}.With(event.Tombstone{At: 1})))
	fakes[0].newest, fakes[1].newest, fakes[2].newest, fakes[2].m = newer.Version, newer.Version, newer.Version, newer
	if got := must.Get(client.Erasures(t.Context())); got.Stored != 1 || client.Addr() != newer.Nodes[2].Addr {
		t.Errorf("got %+v from %s", got, client.Addr())
	}
}

func TestAShardThatResumesConfirmsNothing(t *testing.T) {
	t.Parallel()
	_, fakes := startFakes(t)
	for _, n := range fakes {
		n.resuming = true
	}
	prover := Prover{Self: 1, Node: fakes[0], Others: NewClient("", nil, "")}
	must.Get(prover.View(t.Context(), current.ToRead))
	if _, err := prover.View(t.Context(), current.ToConfirm); err == nil || !strings.Contains(err.Error(), "resuming") {
		t.Errorf("got %v", err)
	}
}
