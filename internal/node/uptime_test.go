package node

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
)

// followedCluster returns a running cluster whose standby last spoke some milliseconds ago.
func followedCluster(t *testing.T, silence int64) *garbledCluster {
	c := newGarbledCluster(t, 1)
	c.Run(3 * time.Second)
	next := c.nodes[0].Map().Next()
	next.Coverage.Own.NoteFollower(region.Follower{Cluster: "standby", Follows: "backup", AsOf: c.Wall() - silence, Since: c.Wall()})
	if err := c.nodes[0].ProposeMap(next); err != nil {
		t.Fatal(err)
	}
	if c.Run(time.Second); !c.nodes[0].Map().Coverage.MayBeReplaced() {
		t.Fatal("the cluster knows of no standby")
	}
	return c
}

// expect sends an event, and returns the value of its first feature.
func (c *garbledCluster) expect(t *testing.T, strict bool, outcome answer.Outcome, status answer.Status) answer.Value {
	t.Helper()
	call := c.call(true, strict)
	if got := call.Values.At(0); call.Outcome != outcome || got.Status != status {
		t.Fatalf("an event was %s with %+v, not %s and %s", call.Outcome, got, outcome, status)
	}
	return call.Values.At(0)
}

func (c *garbledCluster) call(write, strict bool) *coordinator.Call {
	var b event.Builder
	hasher := event.NewHasher(nil)
	b.SetIdentifier(0, hasher.Identifier([]byte("card")))
	encoded := b.Append(nil, hasher, event.Head{ID: c.Now().String(), Time: c.Wall(), Version: c.layout.Features.Version})
	call := &coordinator.Call{Map: c.layout, Event: encoded, Write: write, Groups: 1 << c.layout.Features.Features[0].Slot, Strict: strict, Timeout: time.Second, Done: func() {}}
	c.coordinator.Submit(call)
	c.coordinator.Flush()
	c.Run(2 * time.Second)
	return call
}

func forgetUptime(nodes ...*Node) {
	for _, n := range nodes {
		n.uptime.Known = region.Uptime{}
	}
}

func TestOneNodesDoubtFlagsNothing(t *testing.T) {
	c := followedCluster(t, 0)
	for _, n := range c.nodes {
		forgetUptime(n)
		c.expect(t, false, answer.Stored, answer.OK)
	}
}

func TestAClusterInDoubtStoresEventsAndFlagsTheirValues(t *testing.T) {
	c := followedCluster(t, 50_000)
	before := c.Wall()
	forgetUptime(c.nodes...)
	for _, strict := range []bool{false, true} {
		if got := c.expect(t, strict, answer.Stored, answer.Stale); got.Age < 50*time.Second || got.Reason != answer.CatchingUp {
			t.Errorf("got %+v", got)
		}
	}
	c.nodes[0].uptime.Known.NoteLook("backup", before-1)
	c.nodes[0].uptime.Known.NoteLook("another", c.Wall())
	c.Run(2 * time.Second)
	c.expect(t, false, answer.Stored, answer.Stale)
	c.nodes[0].uptime.Known.NoteLook("backup", c.Wall())
	c.Run(2 * time.Second)
	forgetUptime(c.nodes[0])
	c.expect(t, false, answer.Stored, answer.OK)
}

func TestAMinorityWithAStandbyGoesOnGivingStaleValues(t *testing.T) {
	c := followedCluster(t, 50_000)
	c.nodes[1].stop()
	c.nodes[2].stop()
	c.Run(20 * time.Second)
	if got := c.expect(t, false, answer.Refused, answer.Stale); got.Age > 25*time.Second {
		t.Errorf("got %+v", got)
	}
}

func TestASilentStandbyIsForgottenOnlyByAClusterThatKnowsItsRole(t *testing.T) {
	c := followedCluster(t, region.SilentFor-5000)
	forgetUptime(c.nodes...)
	c.Run(10 * time.Second)
	c.expect(t, false, answer.Stored, answer.Stale)
	c.nodes[0].uptime.Known.NoteLook("backup", c.Wall())
	c.Run(3 * time.Second)
	forgetUptime(c.nodes...)
	c.expect(t, false, answer.Stored, answer.OK)
}

func TestAClusterStoresEventsOnlyWhileItHoldsItsLease(t *testing.T) {
	c := newGarbledCluster(t, 1)
	c.Run(3 * time.Second)
	renew := func() { c.nodes[0].uptime.Known.NoteLook(region.LeaseLook, c.Wall()); c.Run(2 * time.Second) }
	renew()
	next := c.nodes[0].Map().Next()
	next.Coverage.Lease = region.Lease{URL: "somewhere", Since: c.Wall()}
	if err := c.nodes[0].ProposeMap(next); err != nil {
		t.Fatal(err)
	}
	forgetUptime(c.nodes[0])
	c.expect(t, false, answer.Stored, answer.OK)
	c.Run(30 * time.Second)
	c.expect(t, false, answer.Refused, answer.Unavailable)
	if got := c.call(false, false).Values.At(0); got.Status != answer.Stale || got.Age < 21*time.Second || got.Age > 25*time.Second {
		t.Errorf("21 s after the lease has ended, a value is %+v", got)
	}
	var refusal error
	c.nodes[1].StartImport(nil, func(err error) { refusal = err })
	if !errors.Is(refusal, errNoLease) {
		t.Errorf("an import gave %v", refusal)
	}
	renew()
	c.expect(t, true, answer.Stored, answer.OK)
}
