package grpcapi

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"
)

// A chargedReply keeps its call's memory until it has been written. The call itself ends as soon as its reply is queued.
type chargedReply struct {
	generated
	charge     *callCharge
	connection context.Context
}

func chargeReply(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	reply, err := handle(ctx, request)
	c, limited := ctx.Value(shareKey{}).(*callCharge)
	if message, ours := reply.(generated); limited && ours && err == nil {
		return chargedReply{message, c, ctx.Value(lifeKey{}).(life).ctx}, nil
	}
	return reply, err
}

// buffer wraps the encoded reply. gRPC tells when it has finished with one, unless that is tiny or its connection fails.
func (r chargedReply) buffer(data []byte) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(cap(data)) || !r.charge.hold() {
		return mem.SliceBuffer(data)
	}
	return mem.NewBuffer(&data, &freeNotice{charge: r.charge, stop: context.AfterFunc(r.connection, r.charge.release)})
}

// A freeNotice is the pool of one reply's buffer.
type freeNotice struct {
	mem.NopBufferPool
	charge *callCharge
	stop   func() bool // the wait for the connection's end
}

func (n *freeNotice) Put(*[]byte) {
	if n.stop() {
		n.charge.release()
	}
}

// lives is a stats.Handler that gives each connection a context which ends with it.
type lives struct{}

type lifeKey struct{}

type life struct {
	ctx context.Context
	end context.CancelFunc
}

func (lives) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	var l life
	l.ctx, l.end = context.WithCancel(context.Background())
	return context.WithValue(ctx, lifeKey{}, l)
}

func (lives) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		ctx.Value(lifeKey{}).(life).end()
	}
}

func (lives) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (lives) HandleRPC(context.Context, stats.RPCStats) {}
