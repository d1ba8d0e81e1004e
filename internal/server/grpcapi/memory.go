package grpcapi

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/platform/quota"
)

// What calls are charged against their caller's memory, besides their requests.
const (
	callBytes    = 12 << 10
	smallMessage = 4 << 10               // which callBytes covers. A larger one counts as twice its size, for its decoding
	streamBytes  = streamWindow + 64<<10 // its unread input and its unwritten replies
)

var errNoMemory = status.Error(codes.Unavailable, "this caller's calls and streams take all the memory that it may have; try again")

type chargeKey struct{}

// admit charges a call before any of it is read, until its work is done and its replies have left.
func (o Options) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	if o.Memory == nil {
		return ctx, nil
	}
	share, err := o.Memory(ctx, tokenOf(ctx))
	if err != nil {
		return ctx, status.Error(codes.Unavailable, err.Error())
	}
	c := &charge{share: share, slots: slotsAtOnce * o.RequestBytes(), verdict: make(chan error, 1), holders: 1}
	amount := callBytes + o.RequestBytes()
	switch call.FullMethodName {
	case pb.VelocityService_Record_FullMethodName, pb.VelocityService_Counts_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
	default:
		amount = streamBytes + c.slots
		c.decide(nil)
	}
	if !c.take(amount, quota.Share.Take) {
		return ctx, errNoMemory
	}
	connectionOf(ctx).keep(c)
	return context.WithValue(ctx, chargeKey{}, c), nil
}

// charging registers services whose unary calls run only once their messages are charged for.
// An interceptor would come after the message is read.
type charging struct{ *grpc.Server }

func (s charging) RegisterService(service *grpc.ServiceDesc, implementation any) {
	wrapped := *service
	wrapped.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		wrapped.Methods[i].Handler = func(server any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			release, err := holdCharge(ctx)
			if err != nil {
				return nil, err
			}
			defer release()
			if isCompressed(ctx) {
				replyPlainly(ctx)
				read = chargeInflated(ctx, read)
			}
			return method.Handler(server, ctx, read, next)
		}
	}
	s.Server.RegisterService(&wrapped, implementation)
}

// holdCharge waits until a call may run, and then keeps its charge until release. Its work goes on even if its caller gives up.
func holdCharge(ctx context.Context) (release func(), _ error) {
	c, limited := ctx.Value(chargeKey{}).(*charge)
	if !limited {
		return func() {}, nil
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case refusal := <-c.verdict:
		if refusal != nil {
			return nil, refusal
		}
	}
	if !c.hold() {
		return nil, context.Canceled
	}
	return c.release, nil
}

// chargeSlots takes the memory for more slots until the stream ends, if there is plenty.
func chargeSlots(ctx context.Context) bool {
	c, limited := ctx.Value(chargeKey{}).(*charge)
	return !limited || c.take(c.slots, quota.Share.TakeSpare)
}
