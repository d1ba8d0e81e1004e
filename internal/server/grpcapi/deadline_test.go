package grpcapi_test

import (
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/testing/apitest"
)

func TestAShortDeadlineLeavesTimeForTheReply(t *testing.T) {
	for header, want := range map[string][2]time.Duration{"5m": {0, 3 * time.Millisecond}, "99999999H": {time.Second / 2, time.Second}} {
		timeouts := make(chan time.Duration, 1)
		newSlowCaller(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
			timeouts <- call.Timeout
			call.Done()
		}}).call(1, pb.VelocityService_Counts_FullMethodName, header)
		if got := <-timeouts; got <= want[0] || got > want[1] {
			t.Errorf("the cluster gets %v of the caller's %s", got, header)
		}
	}
}
