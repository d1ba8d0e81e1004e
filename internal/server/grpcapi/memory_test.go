package grpcapi_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/apitest"
)

func TestALargeMessageCountsAgainstItsCallersMemory(t *testing.T) {
	const memory = 1 << 20
	share, started := quota.New(memory, false).For(""), make(chan *coordinator.Call)
	service := pb.NewVelocityServiceClient(connect(t, &apitest.Cluster{Answer: func(call *coordinator.Call) { started <- call }}, node{memory: &share, eventBytes: 0}))
	// fill makes calls until one fails, and then lets the others finish.
	fill := func(size int, how ...grpc.CallOption) (admitted int, failure codes.Code) {
		request := &pb.RecordRequest{Id: "a", Type: "auth", Fields: map[string]string{"card": "c", "device": strings.Repeat("d", size)}}
		var held []*coordinator.Call
		ended := make(chan error)
		for failure == codes.OK {
			go func() {
				_, err := service.Record(t.Context(), request, how...)
				ended <- err
			}()
			select {
			case call := <-started:
				held = append(held, call)
			case err := <-ended:
				failure = status.Code(err)
			}
		}
		for _, call := range held {
			if call.Done(); <-ended != nil {
				t.Errorf("an admitted call of %d bytes failed", size)
			}
		}
		return len(held), failure
	}
	small, _ := fill(100)
	for _, size := range []int{15_000, 60_000} {
		if admitted, failure := fill(size); admitted == 0 || admitted*2*size > memory || failure != codes.Unavailable {
			t.Errorf("%d calls of %d bytes were admitted, and then came %v", admitted, size, failure)
		}
	}
	if admitted, failure := fill(1 << 20); admitted > 0 || failure != codes.ResourceExhausted {
		t.Errorf("%d calls that are too large were admitted, and then came %v", admitted, failure)
	}
	zipped := grpc.UseCompressor(gzip.Name)
	if admitted, failure := fill(60_000, zipped); admitted == 0 || admitted*2*60_000 > memory || failure != codes.Unavailable {
		t.Errorf("%d large gzipped calls were admitted, and then came %v", admitted, failure)
	}
	if admitted, failure := fill(1<<20, zipped); admitted > 0 || failure != codes.ResourceExhausted {
		t.Errorf("%d gzipped calls that are too large were admitted, and then came %v", admitted, failure)
	}
	if admitted, failure := fill(100, zipped); admitted != small || failure != codes.Unavailable {
		t.Errorf("there was room for %d small calls, but for %d gzipped ones, and then came %v", small, admitted, failure)
	}
	if again, _ := fill(100); again != small {
		t.Errorf("there was room for %d small calls, and now for %d", small, again)
	}
}

func TestAConnectionHasRoomForOneSmallCallWhenItsCallersMemoryIsFull(t *testing.T) {
	share, started := quota.New(4, false).For(""), make(chan *coordinator.Call)
	for share.Take(1) {
	}
	service := pb.NewVelocityServiceClient(connect(t, &apitest.Cluster{Answer: func(call *coordinator.Call) { started <- call }}, node{memory: &share}))
	for range 3 {
		ended := make(chan error)
		go func() {
			_, err := service.Record(t.Context(), auth)
			ended <- err
		}()
		select {
		case err := <-ended:
			t.Fatalf("a lone call got %v", err)
		case call := <-started:
			if _, err := service.Record(t.Context(), auth); status.Code(err) != codes.Unavailable {
				t.Errorf("a second call at once got %v", err)
			}
			call.Done()
		}
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}
}

func TestACancelledCallIsChargedUntilItsWorkIsDone(t *testing.T) {
	for name, call := range map[string]func(context.Context, pb.VelocityServiceClient) error{
		"unary": func(ctx context.Context, service pb.VelocityServiceClient) error {
			_, err := service.Record(ctx, auth)
			return err
		},
		"stream": func(ctx context.Context, service pb.VelocityServiceClient) error {
			return overStream(ctx, service, &pb.StreamRequest{Request: record})
		},
	} {
		share, started := quota.New(requestBytes, false).For(""), make(chan *coordinator.Call, 1)
		ctx, cancel := context.WithCancel(t.Context())
		conn := connect(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
			started <- call
			cancel()
		}}, node{memory: &share, eventBytes: requestBytes / 32})
		if err := call(ctx, pb.NewVelocityServiceClient(conn)); status.Code(err) != codes.Canceled {
			t.Fatalf("%s: got %v", name, err)
		}
		for range 10 {
			_, _ = healthpb.NewHealthClient(conn).Check(t.Context(), new(healthpb.HealthCheckRequest)) // it follows the cancellation
			if share.Take(requestBytes - requestBytes/32 + 1) {
				t.Fatalf("%s: the cancelled call's work is charged to nobody", name)
			}
		}
		(<-started).Done()
		patience, stop := context.WithTimeout(t.Context(), time.Minute)
		if !share.Await(patience, requestBytes) {
			t.Errorf("%s: the charge outlasts the work", name)
		}
		stop()
	}
}
