package grpcapi

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
)

type service struct {
	pb.UnimplementedVelocityServiceServer
	authorizer func(token string, write bool) (*client.Client, error)
	cluster    *client.Client
	rejected   func(mistake error, write bool)
	stopping   <-chan struct{}
}

// reject reports a mistake to the node, and words it for the caller.
func (s *service) reject(mistake error, write bool) *pb.Error {
	if s.rejected != nil {
		s.rejected(mistake, write)
	}
	return errorMessage(mistake)
}

func (s *service) Record(ctx context.Context, request *pb.RecordRequest) (*pb.RecordResponse, error) {
	cluster, err := s.authorize(ctx, true)
	if err != nil {
		return nil, err
	}
	x := newExchange(nil)
	defer x.release()
	if err := x.startRecord(ctx, cluster, request); err != nil {
		return nil, s.invalidArgument(err, true)
	}
	if <-x.answered; x.call.Reply.Mistake != nil {
		return nil, s.invalidArgument(x.call.Reply.Mistake, true)
	}
	return new(responder).recordResponse(x.id, &x.call.Reply), nil
}

func (s *service) Counts(ctx context.Context, request *pb.CountsRequest) (*pb.CountsResponse, error) {
	cluster, err := s.authorize(ctx, false)
	if err != nil {
		return nil, err
	}
	x := newExchange(nil)
	defer x.release()
	if err := x.startCounts(ctx, cluster, request); err != nil {
		return nil, s.invalidArgument(err, false)
	}
	if <-x.answered; x.call.Reply.Mistake != nil {
		return nil, s.invalidArgument(x.call.Reply.Mistake, false)
	}
	return new(responder).countsResponse(&x.call.Reply), nil
}

func (s *service) invalidArgument(mistake error, write bool) error {
	detailed, err := status.New(codes.InvalidArgument, mistake.Error()).WithDetails(s.reject(mistake, write))
	if err != nil {
		return err
	}
	return detailed.Err()
}
