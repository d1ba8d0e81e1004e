// Package grpcapi serves events and reads over gRPC, as api/velocity/v1/velocity.proto describes.
package grpcapi

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/transport/security"
)

// The limits of a connection.
const (
	maxMessage       = 64 << 10
	maxHeaders       = 16 << 10
	maxCalls         = 4096 // at once
	flowWindow       = 1 << 20
	streamWindow     = 2 * maxMessage
	handshakeTimeout = 10 * time.Second
	idleTimeout      = 15 * time.Minute
	pingAfter        = time.Minute
)

const (
	// workers keep their grown stacks from call to call. When all are busy, a call gets a goroutine of its own.
	workers       = 256
	readinessPoll = 250 * time.Millisecond
)

// ErrForbidden is what Options.Authorize returns for a good token whose role doesn't allow the request.
var ErrForbidden = errors.New("the credential's role doesn't allow this")

// Options connect the server to its node.
type Options struct {
	// Authorize checks a bearer token for each event (write) and read, and returns the client that serves it.
	// Nil allows all, through the server's own client. Health and reflection are open.
	Authorize func(token string, write bool) (*client.Client, error)
	// Ready feeds the health service. Nil is always ready.
	Ready func() bool
	// Memory returns what a call with a token is charged to, or refuses it for now. Nil sets no limit.
	Memory func(ctx context.Context, token string) (quota.Share, error)
	// RequestBytes goes with Memory, and returns what one request in flight and its reply take.
	RequestBytes func() int64
	// Rejected, unless nil, is told of each event (write) or read that is turned down as a mistake.
	Rejected func(mistake error, write bool)
}

// A Server serves VelocityService, and the standard health and reflection services.
type Server struct {
	rpc        *grpc.Server
	health     *health.Server
	relay      *relay
	ready      func() bool
	endStreams func()
}

// New returns a server that coordinates requests through cluster.
func New(cluster *client.Client, o Options) *Server {
	s := &Server{health: health.NewServer(), relay: newRelay(), ready: o.Ready, rpc: grpc.NewServer(
		grpc.ForceServerCodecV2(Codec),
		grpc.MaxRecvMsgSize(maxMessage),
		grpc.MaxHeaderListSize(maxHeaders),
		grpc.MaxConcurrentStreams(maxCalls),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(flowWindow),
		grpc.Creds(handshaker{insecure.NewCredentials()}),
		grpc.ReadBufferSize(0), // see connection
		grpc.InTapHandle(o.admit),
		grpc.StreamInterceptor(streamPlainly),
		grpc.NumStreamWorkers(workers),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: pingAfter}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)}
	stopping := make(chan struct{})
	s.endStreams = sync.OnceFunc(func() { close(stopping) })
	pb.RegisterVelocityServiceServer(charging{s.rpc}, &service{cluster: cluster, authorizer: o.Authorize, rejected: o.Rejected, stopping: stopping})
	grpc_health_v1.RegisterHealthServer(charging{s.rpc}, s.health)
	reflection.Register(s.rpc)
	return s
}

// Serve takes connections until Shutdown. TLS is the listener's job.
func (s *Server) Serve(l net.Listener) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	s.reportHealth()
	go s.followReadiness(ctx)
	go s.rpc.Serve(s.relay.listener) //nolint:errcheck // it fails only by being shut down
	return s.rpc.Serve(l)
}

// Shutdown lets calls finish, and streams answer what they have taken, until ctx ends. Then it cuts them off.
func (s *Server) Shutdown(ctx context.Context) {
	s.health.Shutdown()
	s.endStreams()
	defer context.AfterFunc(ctx, s.rpc.Stop)()
	s.rpc.GracefulStop()
}

func (s *Server) followReadiness(ctx context.Context) {
	for poll := time.Tick(readinessPoll); ; {
		select {
		case <-poll:
			s.reportHealth()
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) reportHealth() {
	state := grpc_health_v1.HealthCheckResponse_SERVING
	if s.ready != nil && !s.ready() {
		state = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	s.health.SetServingStatus("", state)
	s.health.SetServingStatus(pb.VelocityService_ServiceDesc.ServiceName, state)
}

// authorize checks the call's bearer token, and returns its client or a gRPC status.
func (s *service) authorize(ctx context.Context, write bool) (*client.Client, error) {
	if s.authorizer == nil {
		return s.cluster, nil
	}
	switch cluster, err := s.authorizer(tokenOf(ctx), write); {
	case err == nil:
		return cluster, nil
	case errors.Is(err, ErrForbidden):
		return nil, status.Error(codes.PermissionDenied, err.Error())
	default:
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
}

func tokenOf(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		return security.BearerToken(values[0])
	}
	return ""
}
