package grpcapi

import (
	"context"
	"sync/atomic"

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

// A callCharge is the memory that a call has taken.
type callCharge struct {
	share   quota.Share
	amount  int64
	slots   int64 // what a stream's further slotsAtOnce take
	holders atomic.Int32
}

// hold adds the reply to the holders, unless the call has ended, and so will send none.
func (c *callCharge) hold() bool { return c.holders.CompareAndSwap(1, 2) }

func (c *callCharge) release() {
	if c.holders.Add(-1) == 0 {
		c.share.Return(c.amount)
	}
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
	c := &callCharge{share: share, amount: amount, slots: slots}
	c.holders.Store(1)
	context.AfterFunc(ctx, c.release)
	return context.WithValue(ctx, shareKey{}, c), nil
}

// chargeSlots takes the memory for more slots until the stream ends, if there is plenty.
func chargeSlots(ctx context.Context) bool {
	c, limited := ctx.Value(shareKey{}).(*callCharge)
	if !limited {
		return true
	}
	if !c.share.TakeSpare(c.slots) {
		return false
	}
	context.AfterFunc(ctx, func() { c.share.Return(c.slots) })
	return true
}
