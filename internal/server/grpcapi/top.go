package grpcapi

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator/intake"
)

// A TopFunc finds the busiest keys. It may block.
type TopFunc func(context.Context, *pb.TopRequest) (*pb.TopResponse, error)

// ServeTop comes before any call. With nil, Top stays unimplemented.
func (s *Server) ServeTop(top TopFunc) {
	if top == nil {
		return
	}
	s.methods[pb.VelocityService_Top_FullMethodName] = func(call grpc.ServerStream) error {
		request := new(pb.TopRequest)
		if err := call.RecvMsg(request); err != nil {
			return err
		}
		reply, err := top(call.Context(), request)
		if errors.As(err, new(*intake.Error)) {
			return statusOfMistake(err)
		} else if err != nil {
			return err
		}
		return call.SendMsg(reply)
	}
}
