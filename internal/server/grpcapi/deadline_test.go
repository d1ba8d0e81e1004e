package grpcapi

import (
	"context"
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
)

func TestAShortDeadlineLeavesTimeForTheReply(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
	defer cancel()
	var x exchange
	if x.prepare(ctx, &pb.CountsRequest{}); x.call.Timeout > 3*time.Millisecond {
		t.Errorf("the cluster gets %v of the caller's 5 ms", x.call.Timeout)
	}
}
