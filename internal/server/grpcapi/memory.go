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

// What calls are charged against their caller's memory, besides their requests.
const (
	callBytes   = 12 << 10
	streamBytes = streamWindow + 64<<10 // its unread input and its unwritten replies
)

var errNoMemory = status.Error(codes.Unavailable, "this caller's calls and streams take all the memory that it may have; try again")

type shareKey struct{}

// A slotCharge is whom a stream's further slots are charged to, and how much for slotsAtOnce.
type slotCharge struct {
	share  quota.Share
	amount int64
}

// charge admits a call before any of it is read, and holds its memory until it ends.
func (o Options) charge(ctx context.Context, call *tap.Info) (context.Context, error) {
	if o.Memory == nil {
		return ctx, nil
	}
	slots := slotsAtOnce * o.RequestBytes()
	amount := streamBytes + slots
	switch call.FullMethodName {
	case pb.VelocityService_Record_FullMethodName, pb.VelocityService_Counts_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		amount = callBytes + o.RequestBytes()
	}
	share, err := o.Memory(ctx, tokenOf(ctx))
	switch {
	case err != nil:
		return ctx, status.Error(codes.Unavailable, err.Error())
	case !share.Take(amount):
		return ctx, errNoMemory
	}
	context.AfterFunc(ctx, func() { share.Return(amount) })
	return context.WithValue(ctx, shareKey{}, slotCharge{share, slots}), nil
}

// chargeSlots takes the memory for more slots until the stream ends, if there is plenty.
func chargeSlots(ctx context.Context) bool {
	slots, limited := ctx.Value(shareKey{}).(slotCharge)
	if !limited {
		return true
	}
	if !slots.share.TakeSpare(slots.amount) {
		return false
	}
	context.AfterFunc(ctx, func() { slots.share.Return(slots.amount) })
	return true
}
