package admission

import (
	"testing"
	"time"
)

// A throttled caller makes a call every millisecond.
type throttled struct {
	Throttle
	now time.Duration
}

// run has a node serve so many calls in a hundred milliseconds, and returns how many it was sent, and served.
func (c *throttled) run(traffic Traffic, span time.Duration, serving int) (sent, served int) {
	room := 0
	for end := c.now + span; c.now < end; c.now += time.Millisecond {
		room = min(room+serving, 300)
		if c.IsOn(c.now) && c.Refuses(traffic, c.now) {
			continue
		}
		if sent++; room < 100 {
			c.NoteShed(traffic, c.now)
			continue
		}
		room, served = room-100, served+1
		c.NoteEnd(traffic, true, c.now)
	}
	return sent, served
}

func TestACallerSendsLittleMoreThanNodesServeAndAllOnceTheyServeAll(t *testing.T) {
	logins, c := TrafficOf(Ticket{Type: 1, Timeout: Hurry}, 1), new(throttled)
	if sent, served := c.run(logins, 10*time.Second, 20); served < 1950 || sent > 2400 {
		t.Errorf("with room for 2,000 calls, %d were sent and %d served", sent, served)
	}
	for name, other := range map[string]Traffic{
		"type": TrafficOf(Ticket{Timeout: Hurry}, 1), "shard": TrafficOf(Ticket{Type: 1, Timeout: Hurry}, 2),
	} {
		if sent, _ := c.run(other, 10*time.Millisecond, 100); sent != 10 {
			t.Errorf("%d of 10 calls for another %s were sent", sent, name)
		}
	}
	c.run(logins, forgetAfter, 100)
	if sent, _ := c.run(logins, time.Second, 100); sent != 1000 {
		t.Errorf("%d of 1,000 calls were sent after the overload", sent)
	}
}

func TestAFewShedCallsHoldNoneBack(t *testing.T) {
	traffic, c := TrafficOf(Ticket{Timeout: Hurry}, 1), new(throttled)
	c.run(traffic, freePressure*time.Millisecond, 0)
	if sent, _ := c.run(traffic, time.Second, 100); sent != 1000 {
		t.Errorf("%d of 1,000 calls were sent", sent)
	}
}
