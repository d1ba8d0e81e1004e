package grpcapi_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func TestStreamsDoNotTouchEachOthersFields(t *testing.T) {
	const streams, requests = 32, 500
	var calls atomic.Int32
	service := pb.NewVelocityServiceClient(connect(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if calls.Add(1)%16 != 0 {
			go call.Done()
			return
		}
		call.Done() // before the code that started the call goes on
		time.Sleep(100 * time.Microsecond)
	}}, node{}))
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
