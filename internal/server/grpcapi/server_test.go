package grpcapi_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

var (
	auth   = &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card": "c"}}
	record = &pb.StreamRequest_Record{Record: auth}
	counts = &pb.StreamRequest_Counts{Counts: &pb.CountsRequest{}}
)

// A node stands in for all that a server is given. Its zero value allows everything.
type node struct {
	roles      map[string]security.Role // by token
	memory     *quota.Share
	eventBytes int64
	ready      func() bool
	maxAge     time.Duration

	account account.Account
	place   *account.OwnPlace
}

func (n *node) Identify(token string) (*account.Account, security.Role, error) {
	if n.roles == nil {
		return &n.account, security.Admin, nil
	}
	return &n.account, n.roles[token], nil
}

func (n *node) OwnPlace() *account.OwnPlace { return n.place }

func serve(t *testing.T, cluster *apitest.Cluster, n node) (addr string) {
	n.account = account.Account{Client: cluster.Client(), Memory: n.memory, EventBytes: func() int64 { return n.eventBytes }}
	n.place = new(account.OwnPlace)
	server := grpcapi.New(func() bool { return n.ready == nil || n.ready() })
	t.Cleanup(server.Stop)
	return apitest.ServeHTTP2(t.Context(), t, func(conn *h2.Conn, head *h2.Head) {
		server.Open(conn, head, &n)
		conn.MaxAge = min(conn.MaxAge, cmp.Or(n.maxAge, conn.MaxAge))
	})
}

func connect(t *testing.T, cluster *apitest.Cluster, n node, how ...grpc.DialOption) *grpc.ClientConn {
	conn := must.Get(grpc.NewClient(serve(t, cluster, n), append(how, grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestAChannelConnectsAnewInTimeAndLosesNoCallOrStream(t *testing.T) {
	var dials atomic.Int32
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), node{maxAge: 1},
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		})))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for stream := must.Get(service.Stream(ctx)); dials.Load() < 4; {
		must.Get(service.Record(ctx, auth))
		must.Succeed(t, stream.Send(&pb.StreamRequest{Request: record}))
		must.Get(stream.Recv())
	}
}

func overStream(ctx context.Context, service pb.VelocityServiceClient, request *pb.StreamRequest) error {
	stream := must.Get(service.Stream(ctx))
	_ = stream.Send(request) // Recv has the cause
	_, err := stream.Recv()
	return err
}

func TestRoles(t *testing.T) {
	roles := map[string]security.Role{"reader": security.Read, "writer": security.Record}
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), node{roles: roles}))
	for header, want := range map[string]struct{ write, read codes.Code }{
		"Bearer writer": {codes.OK, codes.OK},
		"bearer reader": {codes.PermissionDenied, codes.OK},
		"writer":        {codes.Unauthenticated, codes.Unauthenticated},
		"":              {codes.Unauthenticated, codes.Unauthenticated},
	} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", header)
		_, write := service.Record(ctx, auth)
		_, read := service.Counts(ctx, counts.Counts)
		got := []codes.Code{
			status.Code(write), status.Code(overStream(ctx, service, &pb.StreamRequest{Request: record})),
			status.Code(read), status.Code(overStream(ctx, service, &pb.StreamRequest{Request: counts})),
		}
		if !slices.Equal(got, []codes.Code{want.write, want.write, want.read, want.read}) {
			t.Errorf("%q: got %v, want %v", header, got, want)
		}
	}
}

func TestASlowRequestHoldsUpNoOtherOnItsStream(t *testing.T) {
	held := make(chan *coordinator.Call, 1)
	service := pb.NewVelocityServiceClient(connect(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if call.Write {
			held <- call
			return
		}
		call.Done()
	}}, node{}))
	const others = 5000 // more than a stream has in flight
	stream := must.Get(service.Stream(t.Context()))
	go func() {
		err := errors.Join(stream.Send(&pb.StreamRequest{Request: record}), stream.Send(&pb.StreamRequest{Tag: 1}))
		for tag := uint64(2); tag <= others && err == nil; tag++ {
			err = stream.Send(&pb.StreamRequest{Tag: tag, Request: counts})
		}
		if err := errors.Join(err, stream.CloseSend()); err != nil {
			t.Error(err)
		}
	}()
	for tag := uint64(1); tag <= others; tag++ {
		if reply := must.Get(stream.Recv()); reply.GetTag() != tag || (reply.GetError() != nil) != (tag == 1) {
			t.Fatalf("reply %d is %v", tag, reply)
		}
	}
	(<-held).Done()
	if reply := must.Get(stream.Recv()); reply.GetRecord().GetId() != "a" {
		t.Errorf("the last reply is %v", reply)
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestALargeMessageIsRefused(t *testing.T) {
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), node{}))
	_, err := service.Record(t.Context(), &pb.RecordRequest{Id: string(make([]byte, 64<<10))})
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("got %v", err)
	}
}

func TestHealthFollowsReadiness(t *testing.T) {
	var ready atomic.Bool
	conn := connect(t, new(apitest.Cluster), node{ready: ready.Load})
	watch := must.Get(healthpb.NewHealthClient(conn).Watch(t.Context(), &healthpb.HealthCheckRequest{}))
	before := must.Get(watch.Recv()).GetStatus()
	ready.Store(true)
	after := must.Get(watch.Recv()).GetStatus()
	if before != healthpb.HealthCheckResponse_NOT_SERVING || after != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("went from %v to %v", before, after)
	}
}

func TestReflectionDescribesTheService(t *testing.T) {
	stream := must.Get(reflectionpb.NewServerReflectionClient(connect(t, new(apitest.Cluster), node{})).ServerReflectionInfo(t.Context()))
	err := stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "velocity.v1.VelocityService"},
	})
	if reply := must.Get(stream.Recv()); err != nil || len(reply.GetFileDescriptorResponse().GetFileDescriptorProto()) != 1 {
		t.Errorf("got %v, %v", reply, err)
	}
}

func TestBadUTF8SpoilsOnlyItsField(t *testing.T) {
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), node{}))
	request := &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card": "\xff", "country": "\xff"}}
	reply, err := service.Record(t.Context(), request, grpc.ForceCodecV2(grpcapi.Codec))
	if err != nil || len(reply.GetWarnings()) != 1 || len(reply.GetFeatures()) != 4 {
		t.Errorf("got %v, %v", reply, err)
	}
}

func TestACallMayNameAnyAuthority(t *testing.T) {
	for _, authority := range []string{"outbound|7400||counts.fraud.svc.cluster.local", "fraud/counts"} {
		conn := connect(t, new(apitest.Cluster), node{}, grpc.WithAuthority(authority))
		if _, err := healthpb.NewHealthClient(conn).Check(t.Context(), new(healthpb.HealthCheckRequest)); err != nil {
			t.Errorf("%s: %v", authority, err)
		}
	}
}
