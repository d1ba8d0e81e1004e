package grpcapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func TestAStreamsEventsOfAnySizeKeepToItsCallersMemory(t *testing.T) {
	for _, c := range []struct{ label, events int }{{10, 400}, {50, 600}, {1000, 60}} {
		t.Run(fmt.Sprint("labels of ", c.label), func(t *testing.T) {
			t.Parallel()
			const memory = 4 << 20
			share, started := quota.New(memory, false).For(""), make(chan *coordinator.Call, c.events)
			cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) { started <- call }}
			service := pb.NewVelocityServiceClient(connect(t, cluster, node{memory: &share, eventBytes: 2 << 10}))

			file, fields := "features: [{name: n, events: auth, by: card, window: 1h}]\nfields:\n  card: key\n", map[string]string{"card": "c"}
			for i := range 60 {
				file += fmt.Sprintf("  l%d: label\n", i)
				fields[fmt.Sprint("l", i)] = strings.Repeat("x", c.label)
			}
			cluster.Define(must.Get(featurefile.Parse("wide.yaml", []byte(file))))
			stream := must.Get(service.Stream(t.Context()))
			go func() {
				request := &pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: &pb.RecordRequest{Id: "a", Type: "auth", Fields: fields}}}
				for sent := 0; sent < c.events && stream.Send(request) == nil; {
					sent++
				}
			}()

			for left := c.events; left > 0; {
				calls, held := takeUntilQuiet(started), 0
				for _, call := range calls {
					held += len(call.Event)
					call.Done()
				}
				if held > memory/8 { // a stream grows into a quarter of the memory, and an event counts twice
					t.Errorf("a stream held %d KiB of events, and all requests may take %d", held>>10, memory>>10)
				}
				for range calls {
					must.Get(stream.Recv())
				}
				left -= len(calls)
			}
		})
	}
}

// takeUntilQuiet returns at least one call.
func takeUntilQuiet(started <-chan *coordinator.Call) []*coordinator.Call {
	for calls := []*coordinator.Call{<-started}; ; {
		select {
		case call := <-started:
			calls = append(calls, call)
		case <-time.After(50 * time.Millisecond):
			return calls
		}
	}
}

func TestAStreamGivesBackWhatABurstTook(t *testing.T) {
	t.Parallel()
	const memory, eventBytes, burst = 4 << 20, 2 << 10, 400
	share, started := quota.New(memory, false).For(""), make(chan *coordinator.Call, burst)
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) { started <- call }}
	stream := must.Get(pb.NewVelocityServiceClient(connect(t, cluster, node{memory: &share, eventBytes: eventBytes})).Stream(t.Context()))
	isFree := func() bool {
		const most = memory - burst*eventBytes/2
		took := share.Take(most)
		if took {
			share.Return(most)
		}
		return took
	}
	request := &pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card": "c"}}}}
	for range 2 {
		calls := make([]*coordinator.Call, burst)
		for i := range calls {
			must.Succeed(t, stream.Send(request))
			calls[i] = <-started
		}
		if isFree() {
			t.Fatal("the burst isn't charged")
		}
		for _, call := range calls[1:] { // so the stream is never idle
			call.Done()
			must.Get(stream.Recv())
		}
		if !isFree() {
			t.Fatal("with one request left, the stream keeps the burst's memory")
		}
		calls[0].Done()
		must.Get(stream.Recv())
	}
}
