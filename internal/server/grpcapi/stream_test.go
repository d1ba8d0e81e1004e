package grpcapi_test

import (
	"sync"
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/server/apitest"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/testing/must"
)

// A reply may leave, and its exchange serve another request, before the goroutine that started the call goes on.
func TestStreamsDoNotTouchEachOthersFields(t *testing.T) {
	const streams, requests = 32, 500
	service := pb.NewVelocityServiceClient(connect(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
		call.Done()
		time.Sleep(100 * time.Microsecond)
	}}, grpcapi.Options{}))
	request := &pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{
		"card": "c", "device": "d", "ip": "192.0.2.7", "email": "a@example.com", "merchant": "m", "amount": "1",
	}}}}
	var callers sync.WaitGroup
	for range streams {
		stream := must.Get(service.Stream(t.Context()))
		callers.Go(func() {
			features := 0
			for range requests {
				_ = stream.Send(request) // Recv has the cause
				reply, err := stream.Recv()
				got := len(reply.GetRecord().GetFeatures())
				if err != nil || got == 0 || features != 0 && got != features {
					t.Errorf("after replies with %d features, one is %v, with the error %v", features, reply, err)
					break
				}
				features = got
			}
			_ = stream.CloseSend() // it always returns nil
		})
	}
	callers.Wait()
}
