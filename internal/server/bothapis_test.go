package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// grpcAsAProxy offers both protocols, and fails unless it is given HTTP/2.
func grpcAsAProxy(t *testing.T, c *devcluster.Cluster) pb.VelocityServiceClient {
	config := c.TLS.Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "h2" {
			return errors.New("the node chose HTTP/1.1, which can't carry gRPC")
		}
		return nil
	}
	conn := must.Get(grpc.NewClient(c.Nodes[0].Addr, grpc.WithTransportCredentials(credentials.NewTLS(config))))
	t.Cleanup(func() { _ = conn.Close() })
	return pb.NewVelocityServiceClient(conn)
}

func withToken(ctx context.Context, token string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

func recordOf(id int) *pb.RecordRequest {
	return &pb.RecordRequest{Id: fmt.Sprint(id), Type: "auth", Fields: map[string]string{"card": "tok_1"}, TimeoutMs: 30000}
}

func TestAProxyThatOffersBothProtocolsCanCarryGRPC(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	service, ctx := grpcAsAProxy(t, c), withToken(devtest.Context(t), c.Token)
	if reply, err := service.Record(ctx, recordOf(0), grpc.UseCompressor(gzip.Name)); reply.GetOutcome() != pb.Outcome_OUTCOME_STORED {
		t.Fatalf("got %v and %v", reply, err)
	}
	for _, refused := range []struct {
		token, id string
		want      codes.Code
	}{
		{"unknown", "a", codes.Unauthenticated},
		{tokenOf(t, c, security.Read), "a", codes.PermissionDenied},
		{c.Token, "", codes.InvalidArgument},
		{c.Token, strings.Repeat("a", 1<<20), codes.ResourceExhausted},
	} {
		if _, err := service.Record(withToken(devtest.Context(t), refused.token), &pb.RecordRequest{Id: refused.id}); status.Code(err) != refused.want {
			t.Errorf("got %v, want %v", err, refused.want)
		}
	}

	ask := func(stream pb.VelocityService_StreamClient, id int) {
		must.Succeed(t, stream.Send(&pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: recordOf(id)}}))
		if reply, err := stream.Recv(); reply.GetRecord().GetOutcome() != pb.Outcome_OUTCOME_STORED {
			t.Fatalf("got %v and %v", reply, err)
		}
	}
	ending, lasting := must.Get(service.Stream(ctx)), must.Get(service.Stream(ctx))
	for id := range 3 {
		ask(ending, id)
		ask(lasting, id)
	}
	must.Succeed(t, ending.CloseSend())
	if _, err := ending.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("a stream that was closed ended with %v", err)
	}
	c.Nodes[0].Signal(syscall.SIGTERM)
	if _, err := lasting.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "not started") {
		t.Errorf("the stream of a stopping node ended with %v", err)
	}
}

func TestOneConnectionCarriesBothAPIs(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	dials := 0
	proxy := adminOf(c, 0)
	proxy.kept = &http.Transport{
		TLSClientConfig: c.TLS.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			dials++
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}
	defer proxy.kept.CloseIdleConnections()
	stranger, rpc := web{addr: proxy.addr, tls: c.TLS, kept: proxy.kept}, adminOf(c, 0)
	rpc.kept, rpc.headers["Content-Type"] = proxy.kept, "application/grpc"
	for range 2 {
		proxy.expect(t, eventsPath, anEvent, http.StatusOK)
		proxy.expect(t, "/v1/events/batch?timeout_ms=30000", `{"events": [`+anEvent+strings.Repeat(" ", 500_000)+`]}`, http.StatusOK)
		proxy.expect(t, "/v1/admin/status", "", http.StatusOK)
		stranger.expect(t, eventsPath, anEvent, http.StatusUnauthorized)
		const emptyMessage, serving = "\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x02\x08\x01"
		devtest.Eventually(t, func() error {
			switch code, reply := rpc.call(t, "/grpc.health.v1.Health/Check", emptyMessage); {
			case code != http.StatusOK:
				t.Fatalf("gRPC got %d", code)
			case reply != serving:
				return fmt.Errorf("the health check gave %q", reply)
			}
			return nil
		})
	}
	if dials != 1 {
		t.Errorf("that took %d connections", dials)
	}
}

func TestAProxysStreamsAreBoundedAndLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true, Memory: 256 << 20})
	expectStreamsBounded(t, c, grpcAsAProxy(t, c))
}
