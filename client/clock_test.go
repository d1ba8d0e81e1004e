package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/apitest"
)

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

type clusterWithClocks struct {
	*apitest.Cluster
	off atomic.Bool
}

func (c *clusterWithClocks) ClockWasOff(int64, time.Duration) bool { return c.off.Load() }

func TestNoFailureHandsOutAStampWhileTheClockIsInDoubt(t *testing.T) {
	var reason client.Reason
	cluster := &clusterWithClocks{Cluster: &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if call.Begin(stillHost{}); reason != "" {
			call.Refuse(reason)
			return
		}
		call.Outcome = client.Stored
		call.Done()
	}}}
	cluster.Client() // which gives it a map and a secret
	c := client.Over(cluster, nil)
	for i, step := range []struct {
		reason          client.Reason
		off, hasNoStamp bool
	}{{client.Timeout, true, true}, {client.Timeout, false, false}, {client.ClockSkew, false, true}, {client.Timeout, false, true}, {}, {client.Timeout, false, false}} {
		reason = step.reason
		cluster.off.Store(step.off)
		reply, _ := c.Record(t.Context(), client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Int("card", 1)}})
		if reply.Time.IsZero() != step.hasNoStamp {
			t.Errorf("reply %d has the time %v", i, reply.Time)
		}
	}
}

// A stillHost has what a call needs to begin.
type stillHost struct{ host.Host }

func (stillHost) Now() time.Duration { return 1 }
func (stillHost) Wall() int64        { return time.Now().UnixMilli() }
func (stillHost) Rand() uint64       { return 1 }
