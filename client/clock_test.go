package client_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestARefusalHandsOutNoStampOfAWrongClock(t *testing.T) {
	given := time.UnixMilli(time.Now().UnixMilli())
	for _, field := range []string{"card", "undeclared"} {
		for _, reason := range []client.Reason{client.ClockSkew, client.Overloaded} {
			cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
				call.Begin(stillHost{})
				call.Refuse(reason)
			}}
			c, e := cluster.Client(), client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Int(field, 1)}}
			if reply, _ := c.Record(t.Context(), e); reply.Outcome != client.Refused || reply.Time.IsZero() != (reason == client.ClockSkew) {
				t.Errorf("with %s, the reply is %+v", reason, reply)
			}
			stamped := e
			intake.Stamp(&stamped, given)
			if reply, _ := c.Record(t.Context(), stamped); reply.Time.IsZero() != (reason == client.ClockSkew) {
				t.Errorf("with %s, the caller's stamp came back as %v", reason, reply.Time)
			}
			e.Time = given
			if reply, _ := c.Record(t.Context(), e); !reply.Time.Equal(given) {
				t.Errorf("with %s, the caller's own time came back as %v", reason, reply.Time)
			}
		}
	}
}

func TestNoFailureHandsOutAStampWhileTheClockIsInDoubt(t *testing.T) {
	var reason client.Reason
	var relayed bool
	c := (&apitest.Cluster{Answer: func(call *coordinator.Call) {
		if call.Begin(stillHost{}); reason != "" {
			call.Refuse(reason)
			return
		}
		call.Outcome, relayed = client.Stored, call.NeedsRelay
		call.NoteAnswered()
		call.Done()
	}}).Client()
	for i, step := range []struct {
		reason  client.Reason
		shift   time.Duration
		inDoubt bool
	}{
		{client.Timeout, time.Minute, true}, {client.Timeout, -3 * time.Second, true}, {"", -3 * time.Second, true}, {"", -3 * time.Second, true},
		{"", 0, true}, {client.Timeout, 0, false}, {client.ClockSkew, 0, true}, {client.Timeout, 0, true}, {"", 0, true}, {"", 0, false},
	} {
		reason = step.reason
		c.ShiftClock(step.shift)
		reply, _ := c.Record(t.Context(), client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Int("card", 1)}})
		if reason != "" && reply.Time.IsZero() != step.inDoubt || reason == "" && relayed != step.inDoubt {
			t.Errorf("reply %d has the time %v, and was relayed: %v", i, reply.Time, relayed)
		}
	}
}

// The proxy is such a client.
func TestNodesTakeNoStampOfAWrongClockNorItsResend(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	c := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: cluster.Addrs(), ResendFor: time.Hour}))
	t.Cleanup(c.Close)
	record := func(id string, at time.Time) client.Reply {
		reply, _ := c.Record(devtest.Context(t), client.Event{ID: id, Type: "auth", Time: at, Fields: []client.Field{client.Text("card", "c")}})
		return reply
	}
	for _, shift := range []time.Duration{-3 * time.Second, 3 * time.Second, -time.Hour} {
		if c.ShiftClock(0); record(fmt.Sprint("before", shift), time.Time{}).Outcome != client.Stored {
			t.Errorf("an event before the shift of %v isn't stored", shift)
		}
		c.ShiftClock(shift)
		if reply := record("undated", time.Time{}); reply.Outcome == client.Stored || !reply.Time.IsZero() {
			t.Errorf("with a shift of %v, an event is %s at %v", shift, reply.Outcome, reply.Time)
		}
		if shift == -3*time.Second && record("dated", time.Now()).Outcome != client.Stored {
			t.Error("an event with its own time isn't stored")
		}
	}
	c.ShiftClock(0)
	devtest.Eventually(t, func() error {
		if got := c.Resends(); got != (client.Resends{Refused: 3}) {
			return fmt.Errorf("the resends are %+v", got)
		}
		return nil
	})
}

// A stillHost has what a call needs to begin.
type stillHost struct{ host.Host }

func (stillHost) Now() time.Duration { return 1 }
func (stillHost) Wall() int64        { return time.Now().UnixMilli() }
func (stillHost) Rand() uint64       { return 1 }
