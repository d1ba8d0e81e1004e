package grpcapi_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/server/apitest"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/testing/must"
)

var (
	auth   = &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card": "c"}}
	record = &pb.StreamRequest_Record{Record: auth}
	counts = &pb.StreamRequest_Counts{Counts: &pb.CountsRequest{}}
)

func connect(t *testing.T, cluster *apitest.Cluster, o grpcapi.Options, how ...grpc.DialOption) *grpc.ClientConn {
	server, listener := grpcapi.New(cluster.Client(), o), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }() // a failure shows as a failed call
	conn := must.Get(grpc.NewClient(listener.Addr().String(), append(how, grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	t.Cleanup(func() {
		server.Shutdown(t.Context())
		conn.Close()
	})
	return conn
}

func overStream(ctx context.Context, service pb.VelocityServiceClient, request *pb.StreamRequest) error {
	stream := must.Get(service.Stream(ctx))
	_ = stream.Send(request) // Recv has the cause
	_, err := stream.Recv()
	return err
}

func TestRoles(t *testing.T) {
	cluster := new(apitest.Cluster)
	service := pb.NewVelocityServiceClient(connect(t, cluster, grpcapi.Options{Authorize: func(token string, write bool) (*client.Client, error) {
		switch {
		case token != "reader" && token != "writer":
			return nil, errors.New("unknown token")
		case write && token == "reader":
			return nil, grpcapi.ErrForbidden
		}
		return cluster.Client(), nil
	}}))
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
	}}, grpcapi.Options{}))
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
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), grpcapi.Options{}))
	_, err := service.Record(t.Context(), &pb.RecordRequest{Id: string(make([]byte, 64<<10))})
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("got %v", err)
	}
}

func TestHealthFollowsReadiness(t *testing.T) {
	var ready atomic.Bool
	conn := connect(t, new(apitest.Cluster), grpcapi.Options{Ready: ready.Load})
	watch := must.Get(healthpb.NewHealthClient(conn).Watch(t.Context(), &healthpb.HealthCheckRequest{}))
	before := must.Get(watch.Recv()).GetStatus()
	ready.Store(true)
	after := must.Get(watch.Recv()).GetStatus()
	if before != healthpb.HealthCheckResponse_NOT_SERVING || after != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("went from %v to %v", before, after)
	}
}

func TestReflectionDescribesTheService(t *testing.T) {
	stream := must.Get(reflectionpb.NewServerReflectionClient(connect(t, new(apitest.Cluster), grpcapi.Options{})).ServerReflectionInfo(t.Context()))
	err := stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "velocity.v1.VelocityService"},
	})
	if reply := must.Get(stream.Recv()); err != nil || len(reply.GetFileDescriptorResponse().GetFileDescriptorProto()) != 1 {
		t.Errorf("got %v, %v", reply, err)
	}
}

func TestBadUTF8SpoilsOnlyItsField(t *testing.T) {
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), grpcapi.Options{}))
	request := &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card": "\xff", "country": "\xff"}}
	reply, err := service.Record(t.Context(), request, grpc.ForceCodecV2(grpcapi.Codec))
	if err != nil || len(reply.GetWarnings()) != 1 || len(reply.GetFeatures()) != 4 {
		t.Errorf("got %v, %v", reply, err)
	}
}
