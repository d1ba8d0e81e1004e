package server

import (
	"context"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/server/grpcapi"
)

func topOverGRPC(operations admin.Handler) grpcapi.TopFunc {
	return func(ctx context.Context, request *pb.TopRequest) (*pb.TopResponse, error) {
		top, err := operations.Top(ctx, inspect.BusyQuery{Field: request.GetField(), Limit: int(request.GetLimit())})
		if err != nil {
			return nil, err
		}
		reply := &pb.TopResponse{OverMs: top.OverMS}
		for _, k := range top.Keys {
			reply.Keys = append(reply.Keys, &pb.BusyKey{By: k.By, Key: k.Key, PerSecond: k.PerSecond, Ids: k.IDs})
		}
		for _, shard := range top.Missing {
			reply.MissingShards = append(reply.MissingShards, uint32(shard))
		}
		return reply, nil
	}
}
