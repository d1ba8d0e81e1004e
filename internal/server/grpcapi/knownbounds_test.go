package grpcapi_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugAStreamIsNotChargedForTheSizeOfItsEvents(t *testing.T) {
	const memory, events = 4 << 20, 160
	share, started := quota.New(memory, false).For(""), make(chan *coordinator.Call, events)
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) { started <- call }}
	service := pb.NewVelocityServiceClient(connect(t, cluster, node{memory: &share, eventBytes: 2 << 10}))

	file, fields := "features: [{name: n, events: auth, by: card, window: 1h}]\nfields:\n  card: key\n", map[string]string{"card": "c"}
	for i := range 60 {
		file += fmt.Sprintf("  l%d: label\n", i)
		fields[fmt.Sprint("l", i)] = strings.Repeat("x", 1000)
	}
	cluster.Define(must.Get(featurefile.Parse("wide.yaml", []byte(file))))

	patience, stop := context.WithTimeout(t.Context(), time.Minute) // ends the test once streams are held back
	defer stop()
	stream := must.Get(service.Stream(patience))
	request := &pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: &pb.RecordRequest{Id: "a", Type: "auth", Fields: fields}}}
	held := 0
	for sent := 0; sent < events && stream.Send(request) == nil; sent++ {
		select {
		case call := <-started:
			defer call.Done()
			held += len(call.Event)
		case <-patience.Done():
		}
	}
	var broken error
	if held > 2*memory {
		broken = fmt.Errorf("a stream holds %d KiB of events, and all requests may take %d", held>>10, memory>>10)
	}
	knownbug.Shows(t, "gRPC streams of large events pass the bound on memory", broken, "a stream holds")
}
