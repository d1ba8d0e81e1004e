// Idlegrpc is a stock gRPC server that does nothing: it answers every event at once, with made-up values. It shows what
// the library alone costs, when "velocity load --via grpc --through" is pointed at it. The generator calls its answers wrong.
package main

import (
	"context"
	"log"
	"net"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/model/feature/featurefile"
)

type server struct {
	pb.UnimplementedVelocityServiceServer
	features map[string][]*pb.Feature // by the type of event
}

func (s *server) Record(_ context.Context, r *pb.RecordRequest) (*pb.RecordResponse, error) {
	return &pb.RecordResponse{
		Id: r.GetId(), Outcome: pb.Outcome_OUTCOME_STORED, TimeMs: r.GetTimeMs(), AsOfMs: time.Now().UnixMilli(), Features: s.features[r.GetType()],
	}, nil
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: idlegrpc HOST:PORT")
	}
	listener, err := net.Listen("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	s, definitions := &server{features: map[string][]*pb.Feature{}}, featurefile.Reference()
	for _, eventType := range definitions.Types {
		for _, f := range definitions.Features {
			if slices.Contains(f.Events, eventType) {
				s.features[eventType] = append(s.features[eventType], &pb.Feature{Name: f.Name, Status: pb.Status_STATUS_OK, Value: new(int64(1))})
			}
		}
	}
	rpc := grpc.NewServer()
	pb.RegisterVelocityServiceServer(rpc, s)
	log.Fatal(rpc.Serve(listener))
}
