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
	authorizer
	cluster *client.Client
}

func (s *service) Record(ctx context.Context, request *pb.RecordRequest) (*pb.RecordResponse, error) {
	if err := s.authorize(ctx, true); err != nil {
		return nil, err
	}
	x := newExchange(nil)
	defer x.release()
	if err := x.startRecord(ctx, s.cluster, request); err != nil {
		return nil, invalidArgument(err)
	}
	if <-x.answered; x.call.Reply.Mistake != nil {
		return nil, invalidArgument(x.call.Reply.Mistake)
	}
	return new(responder).recordResponse(x.id, &x.call.Reply), nil
}

func (s *service) Counts(ctx context.Context, request *pb.CountsRequest) (*pb.CountsResponse, error) {
	if err := s.authorize(ctx, false); err != nil {
		return nil, err
	}
	x := newExchange(nil)
	defer x.release()
	if err := x.startCounts(ctx, s.cluster, request); err != nil {
		return nil, invalidArgument(err)
	}
	if <-x.answered; x.call.Reply.Mistake != nil {
		return nil, invalidArgument(x.call.Reply.Mistake)
	}
	return new(responder).countsResponse(&x.call.Reply), nil
}

func invalidArgument(mistake error) error {
	detailed, err := status.New(codes.InvalidArgument, mistake.Error()).WithDetails(errorMessage(mistake))
	if err != nil {
		return err
	}
	return detailed.Err()
}
