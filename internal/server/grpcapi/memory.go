package grpcapi

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	pb "example.com/velocity/api/velocity/v1"
)

// What calls are charged against their caller's memory, besides their requests.
const (
	callBytes   = 12 << 10
	streamBytes = streamWindow + 64<<10 // its unread input and its unwritten replies
)

var errNoMemory = status.Error(codes.Unavailable, "this caller's calls and streams take all the memory that it may have; try again")

// slotsKey finds the charge for each further slotsAtOnce of a stream.
type slotsKey struct{}

// admit charges a call before any of it is read, until its replies have left.
func (o Options) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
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
	connectionOf(ctx).keep(charge{share, amount})
	return context.WithValue(ctx, slotsKey{}, charge{share, slots}), nil
}

// chargeSlots takes the memory for more slots until the stream ends, if there is plenty.
func chargeSlots(ctx context.Context) bool {
	slots, limited := ctx.Value(slotsKey{}).(charge)
	if !limited {
		return true
	}
	if !slots.share.TakeSpare(slots.amount) {
		return false
	}
	context.AfterFunc(ctx, slots.end)
	return true
}
