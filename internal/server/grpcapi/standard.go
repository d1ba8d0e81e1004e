package grpcapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/server/h2"
)

const readinessPoll = 250 * time.Millisecond

// standardServices are the gRPC library's health and reflection services. Each of their calls has a goroutine.
type standardServices struct {
	health   *health.Server
	services map[string]grpc.ServiceInfo
	methods  map[string]func(grpc.ServerStream) error // by path
	stopping context.Context
	stop     context.CancelFunc
}

func startStandardServices(ready func() bool) *standardServices {
	s := &standardServices{
		health: health.NewServer(), methods: map[string]func(grpc.ServerStream) error{},
		services: map[string]grpc.ServiceInfo{pb.VelocityService_ServiceDesc.ServiceName: {}},
	}
	s.stopping, s.stop = context.WithCancel(context.Background())
	grpc_health_v1.RegisterHealthServer(s, s.health)
	reflection.Register(s)
	s.reportHealth(ready())
	go s.followReadiness(ready)
	return s
}

// Stop has the health service say so from now on.
func (s *standardServices) Stop() {
	s.health.Shutdown()
	s.stop()
}

func (s *standardServices) followReadiness(ready func() bool) {
	for poll := time.Tick(readinessPoll); ; {
		select {
		case <-poll:
			s.reportHealth(ready())
		case <-s.stopping.Done():
			return
		}
	}
}

func (s *standardServices) reportHealth(ready bool) {
	state := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if ready {
		state = grpc_health_v1.HealthCheckResponse_SERVING
	}
	s.health.SetServingStatus("", state)
	s.health.SetServingStatus(pb.VelocityService_ServiceDesc.ServiceName, state)
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *standardServices) RegisterService(service *grpc.ServiceDesc, server any) {
	s.services[service.ServiceName] = grpc.ServiceInfo{}
	prefix := "/" + service.ServiceName + "/"
	for _, method := range service.Streams {
		s.methods[prefix+method.StreamName] = func(call grpc.ServerStream) error { return method.Handler(server, call) }
	}
	for _, method := range service.Methods {
		s.methods[prefix+method.MethodName] = func(call grpc.ServerStream) error {
			reply, err := method.Handler(server, call.Context(), call.RecvMsg, nil)
			if err != nil {
				return err
			}
			return call.SendMsg(reply)
		}
	}
}

// GetServiceInfo names the services to reflection.
func (s *standardServices) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

func (s *standardServices) openStandard(conn *h2.Conn, path string, t *terms) error {
	method := s.methods[path]
	if method == nil {
		return errUnknownMethod
	}
	if err := t.charge(streamBytes + t.account.BytesFor(1)); err != nil {
		return err
	}
	call := &standardCall{terms: *t, Bridge: conn.Bridge(context.Background())}
	go func() {
		defer call.charged.End()
		call.WriteHeaders(replyHeaders)
		var cancel context.CancelFunc
		call.ctx, cancel = context.WithCancel(call.Bridge.Context())
		defer cancel()
		defer context.AfterFunc(s.stopping, cancel)() // a watch never ends by itself
		err := method(call)
		if err != nil && s.stopping.Err() != nil {
			err = errStopping
		}
		call.End(trailersOf(err))
	}()
	return nil
}

// A standardCall is a grpc.ServerStream without metadata.
type standardCall struct {
	terms
	*h2.Bridge
	ctx   context.Context
	input []byte
	ended bool
}

func (*standardCall) SetHeader(metadata.MD) error  { return nil }
func (*standardCall) SendHeader(metadata.MD) error { return nil }
func (*standardCall) SetTrailer(metadata.MD)       {}

func (c *standardCall) Context() context.Context { return c.ctx }

func (c *standardCall) SendMsg(message any) error {
	encoded, err := proto.Marshal(message.(proto.Message))
	if err == nil {
		_, err = c.Write(append(appendPrefix(nil, len(encoded)), encoded...))
	}
	return err
}

func (c *standardCall) RecvMsg(into any) error {
	for {
		message, used, err := c.nextMessage(c.input, c.ended)
		switch {
		case err != nil:
			return err
		case used > 0:
			c.input = c.input[used:]
			return proto.Unmarshal(message, into.(proto.Message))
		case c.ended:
			return io.EOF
		}
		c.input = slices.Grow(c.input, 512)
		n, err := c.Read(c.input[len(c.input):cap(c.input)])
		c.input, c.ended = c.input[:len(c.input)+n], errors.Is(err, io.EOF)
		if err != nil && !c.ended {
			return err
		}
	}
}
