package grpcapi_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func TestANameThatIsNotUTF8IsAMistakeThatAnyClientCanRead(t *testing.T) {
	service := pb.NewVelocityServiceClient(connect(t, new(apitest.Cluster), node{}))
	unchecked := grpc.ForceCodecV2(grpcapi.Codec)
	request := &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card\xff": "c"}}
	if _, err := service.Record(t.Context(), request, unchecked); status.Code(err) != codes.InvalidArgument {
		t.Errorf("got %v", err)
	}
	stream := must.Get(service.Stream(t.Context(), unchecked))
	if err := stream.Send(&pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: request}}); err != nil {
		t.Fatal(err)
	}
	reply := must.Get(stream.Recv())
	if err := proto.Unmarshal(must.Get(reply.MarshalVT()), reply); err != nil || reply.GetError().GetCode() != "unknown_field" {
		t.Errorf("a usual client reads %v, %v", reply, err)
	}
}
