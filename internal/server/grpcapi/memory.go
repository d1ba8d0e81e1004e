package grpcapi

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/platform/quota"
)

// What calls are charged against their caller's memory.
const (
	callBytes    = 16 << 10
	requestBytes = 4 << 10 // on a stream
	// streamBytes covers a stream's unread input, its unwritten replies and its first requests.
	streamBytes = streamWindow + 64<<10 + slotsAtOnce*requestBytes
)

var errNoMemory = status.Error(codes.Unavailable, "this caller's calls and streams take all the memory that it may have; try again")

type shareKey struct{}

// charge admits a call before any of it is read, and holds its memory until it ends.
func (o Options) charge(ctx context.Context, call *tap.Info) (context.Context, error) {
	amount := int64(streamBytes)
	switch call.FullMethodName {
	case pb.VelocityService_Record_FullMethodName, pb.VelocityService_Counts_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		amount = callBytes
	}
	if o.Memory == nil {
		return ctx, nil
	}
	share, err := o.Memory(ctx, tokenOf(ctx))
	switch {
	case err != nil:
		return ctx, status.Error(codes.Unavailable, err.Error())
	case !share.Take(amount):
		return ctx, errNoMemory
	}
	context.AfterFunc(ctx, func() { share.Return(amount) })
	return context.WithValue(ctx, shareKey{}, share), nil
}

// chargeSpare takes more memory until the call ends, if there is plenty.
func chargeSpare(ctx context.Context, amount int64) bool {
	share, limited := ctx.Value(shareKey{}).(quota.Share)
	if !limited {
		return true
	}
	if !share.TakeSpare(amount) {
		return false
	}
	context.AfterFunc(ctx, func() { share.Return(amount) })
	return true
}
