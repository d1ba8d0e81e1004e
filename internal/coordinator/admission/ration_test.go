package admission

import (
	"slices"
	"testing"
	"time"
)

const payment, login = 0, 1

// offerFor has some calls of each type come every millisecond, after a wait in their sockets. The shard answers them at once.
// It returns the last ration of each type.
func (g *testGate) offerFor(span, waited time.Duration, byType [2]int) (rations [2]Ration) {
	const timeout = 10 * time.Millisecond
	for end := g.now + span; g.now < end; g.now += time.Millisecond {
		for eventType, count := range byType {
			for range count {
				ticket := Ticket{Type: uint8(eventType), Rationed: true, Timeout: timeout, Deadline: g.now - waited + timeout}
				rations[eventType] = g.Offer(&call{routes: []Route{{}}}, ticket, g.now)
			}
		}
		for range g.sent {
			g.Flow(Route{}).Leave()
		}
		g.sent = nil
	}
	return rations
}

func TestAQueueInTheSocketsRationsTheKindsThatMadeIt(t *testing.T) {
	usual := [2]int{payment: 10, login: 10}
	for name, c := range map[string]struct {
		lasts    time.Duration
		calls    [2]int
		rationed [2]bool
	}{
		"a flood of logins": {200 * time.Millisecond, [2]int{payment: 10, login: 100}, [2]bool{login: true}},
		"the usual calls":   {200 * time.Millisecond, usual, [2]bool{true, true}},
		"a stall":           {35 * time.Millisecond, usual, [2]bool{}},
	} {
		g := newTestGate()
		g.offerFor(time.Second, 0, usual)
		rations := g.offerFor(c.lasts, 8*time.Millisecond, c.calls)
		if after := g.offerFor(20*time.Millisecond, 0, c.calls); [2]bool{after[0].Share != 0, after[1].Share != 0} != c.rationed {
			t.Errorf("%s: the rations were %v, and then %v", name, rations, after)
		}
		if rations = g.offerFor(time.Second, 0, usual); rations != [2]Ration{} {
			t.Errorf("%s: a second later the rations are %v", name, rations)
		}
	}
}

func TestCallsWithTimeToSpareAreNeverRationed(t *testing.T) {
	g := newFullGate()
	for range 2000 {
		g.run(time.Millisecond, 20, 10)
		if r := g.Offer(&call{timeout: time.Minute, routes: []Route{{}}}, Ticket{Timeout: time.Minute, Deadline: g.now + time.Minute}, g.now); r.Share != 0 {
			t.Fatalf("it was told %+v", r)
		}
	}
	hurried := g.Offer(&call{routes: []Route{{}}}, Ticket{Timeout: Hurry, Deadline: g.now + Hurry}, g.now)
	if hurried.Share == 0 || slices.ContainsFunc(g.refused, func(c *call) bool { return c.timeout == time.Minute }) {
		t.Errorf("the others have %+v, or one of these was refused", hurried)
	}
}
