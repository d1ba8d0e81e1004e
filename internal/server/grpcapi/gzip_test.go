package grpcapi_test

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/stats"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

// plainReplies counts the messages that come uncompressed.
type plainReplies struct{ atomic.Int32 }

func (*plainReplies) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (*plainReplies) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*plainReplies) HandleConn(context.Context, stats.ConnStats)                       {}

func (p *plainReplies) HandleRPC(_ context.Context, event stats.RPCStats) {
	if reply, ok := event.(*stats.InPayload); ok && reply.CompressedLength == reply.Length {
		p.Add(1)
	}
}

func TestRepliesToGzippedRequestsAreNotCompressed(t *testing.T) {
	var plain plainReplies
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), node{},
		grpc.WithStatsHandler(&plain), grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name))))
	must.Get(service.Record(t.Context(), auth))
	must.Succeed(t, overStream(t.Context(), service, &pb.StreamRequest{Request: record}))
	if got := plain.Load(); got != 2 {
		t.Errorf("%d of 2 replies were uncompressed", got)
	}
}
