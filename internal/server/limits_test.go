package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

const fewDescriptors = 256

func startWithFewDescriptors(t *testing.T, secure bool) *devcluster.Cluster {
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: secure})
	n := c.Nodes[0]
	n.Argv = append([]string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fewDescriptors), "sh"}, n.Argv...)
	devtest.Restart(t, n)
	return c
}

func posting(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", path, headers, len(body), body)
}

// fill makes reads on new connections, which it keeps open, until one is refused. Each then begins another, so none is idle.
func fill(t *testing.T, c *devcluster.Cluster, token string) (kept []net.Conn) {
	for range fewDescriptors / 2 {
		conn := connect(t, c.Nodes[0].Addr, "")
		if c.TLS != nil {
			config := c.TLS.Clone()
			config.ServerName = "localhost"
			conn = tls.Client(conn, config)
		}
		must.Get(io.WriteString(conn, readWith(token)))
		if readStatus(t, bufio.NewReader(conn)) == http.StatusServiceUnavailable {
			return kept
		}
		must.Get(io.WriteString(conn, readWith(token)[:1]))
		kept = append(kept, conn)
	}
	t.Fatal("one caller has half of the node's descriptors")
	return nil
}

func readWith(token string) string {
	return posting(countsPath, "Authorization: Bearer "+token+"\r\n", aQuery)
}

func grpcOf(t *testing.T, c *devcluster.Cluster) pb.VelocityServiceClient {
	transport := insecure.NewCredentials()
	if c.TLS != nil {
		transport = credentials.NewTLS(c.TLS)
	}
	conn := must.Get(grpc.NewClient(c.Nodes[0].Addr, grpc.WithTransportCredentials(transport)))
	t.Cleanup(func() { _ = conn.Close() })
	return pb.NewVelocityServiceClient(conn)
}

func TestIdleStrangersTakeNeitherDescriptorsNorCallersPlaces(t *testing.T) {
	t.Parallel()
	c := startWithFewDescriptors(t, false)
	for range 2 * fewDescriptors {
		if code := readStatus(t, bufio.NewReader(connect(t, c.Nodes[0].Addr, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))); code != http.StatusOK {
			t.Fatalf("a probe got %d", code)
		}
	}
	for range fewDescriptors / 4 {
		connect(t, c.Nodes[0].Addr, link.Magic)
	}
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
	if log := c.Nodes[0].LogTail(); strings.Contains(log, "too many open files") {
		t.Error(log)
	}
}

func TestWithoutTLSAFullNodeStillTakesNodesLinks(t *testing.T) {
	t.Parallel()
	c := startWithFewDescriptors(t, false)
	m := must.Get(c.Admin.Map(devtest.Context(t)))
	fill(t, c, "")
	conn, _, err := link.Dial(devtest.Context(t), c.Nodes[0].Addr, nil, link.NewHello(m, m.Nodes[0].ID, m.Nodes[0].ID))
	must.Succeed(t, err)
	conn.Close()
}

func TestOneTokenCannotTakeAllConnections(t *testing.T) {
	t.Parallel()
	c := startWithFewDescriptors(t, true)
	fill(t, c, tokenOf(t, c, security.Read))
	bearer(c, 0, tokenOf(t, c, security.Record)).expect(t, eventsPath, anEvent, http.StatusOK)
}

func TestOneTokensStreamsAreBoundedAndLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true, Memory: 256 << 20})
	expectStreamsBounded(t, c, grpcOf(t, c))
}

func expectStreamsBounded(t *testing.T, c *devcluster.Cluster, service pb.VelocityServiceClient) {
	open := func(ctx context.Context, role security.Role) error {
		stream := must.Get(service.Stream(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+tokenOf(t, c, role))))
		_ = stream.Send(&pb.StreamRequest{}) // Recv has the cause
		_, err := stream.Recv()
		return err
	}
	crowd, leave := context.WithCancel(devtest.Context(t))
	defer leave()
	var err error
	for i := 0; i < 400 && err == nil; i++ {
		err = open(crowd, security.Read)
	}
	if status.Code(err) != codes.Unavailable {
		t.Fatalf("the last of 400 streams got %v", err)
	}
	must.Succeed(t, open(devtest.Context(t), security.Record))
	leave()
	devtest.Eventually(t, func() error { return open(devtest.Context(t), security.Read) })
}

func TestStalledUploadsAreBounded(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Memory: 256 << 20})
	var uploads []net.Conn
	for range 64 {
		uploads = append(uploads, connect(t, c.Nodes[0].Addr,
			"POST /v1/events/batch HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n\r\n"))
	}
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
	invited := 0
	for _, conn := range uploads {
		if readStatus(t, bufio.NewReader(conn)) == http.StatusContinue {
			invited++
		}
	}
	if invited == 0 || invited > 32 {
		t.Errorf("the node began to read %d uploads of 1 MB", invited)
	}
}

func TestSIGTERMLosesNoRequest(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Args: []string{"--drain-delay=1h"}})
	var kept []*bufio.ReadWriter
	requests := []string{posting(eventsPath, "", anEvent), posting(eventsPath, "Origin: http://localhost\r\n", anEvent)} // for each server
	ask := func(i int) (last bool) {
		must.Get(kept[i].WriteString(requests[i]))
		must.Succeed(t, kept[i].Flush())
		response, err := http.ReadResponse(kept[i].Reader, nil)
		must.Succeed(t, err)
		if must.Succeed(t, response.Body.Close()); response.StatusCode != http.StatusOK {
			t.Errorf("connection %d got %d", i, response.StatusCode)
		}
		return response.Close
	}
	for i := range requests {
		conn := connect(t, c.Nodes[0].Addr, "")
		kept = append(kept, bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn)))
		ask(i)
		ask(i)
	}
	c.Nodes[0].Signal(syscall.SIGTERM)
	expectLog(t, c.Nodes[0], "draining")
	for i := range requests {
		for closed := false; !closed; {
			closed = ask(i)
		}
	}
}

func TestAStoppingNodeAnswersAllThatAStreamStarted(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	stream := must.Get(grpcOf(t, c).Stream(devtest.Context(t)))
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for i := 0; ; i++ {
			event := &pb.RecordRequest{Id: fmt.Sprint(i), Type: "auth", Fields: map[string]string{"card": "tok_1"}, TimeoutMs: 30000}
			if stream.Send(&pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: event}}) != nil {
				return
			}
		}
	})
	var stored, unknown int64
	reply, err := stream.Recv()
	for c.Nodes[0].Signal(syscall.SIGTERM); err == nil; reply, err = stream.Recv() {
		switch reply.GetRecord().GetOutcome() {
		case pb.Outcome_OUTCOME_STORED:
			stored++
		case pb.Outcome_OUTCOME_UNKNOWN:
			unknown++
		default:
		}
	}
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "not started") {
		t.Errorf("the stream ended with %v", err)
	}
	<-c.Nodes[0].Exited()
	devtest.Restart(t, c.Nodes[0])
	counts := must.Get(grpcOf(t, c).Counts(devtest.Context(t), &pb.CountsRequest{
		Fields: map[string]string{"card": "tok_1"}, Features: []string{"card_auths_1h"}, TimeoutMs: 30000,
	}))
	if got := counts.GetFeatures()[0].GetValue(); got < stored || got > stored+unknown {
		t.Errorf("%d events count, after %d were answered as stored and %d as unknown", got, stored, unknown)
	}
}

func TestWhatCallersAndProxiesSend(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	addr := c.Nodes[0].Addr
	t.Run("a line end after a body", func(t *testing.T) {
		conn := connect(t, addr, "")
		replies := bufio.NewReader(conn)
		for range 4 {
			must.Get(io.WriteString(conn, posting(eventsPath, "", anEvent)+"\r\n"))
			if code := readStatus(t, replies); code != http.StatusOK {
				t.Fatalf("got %d", code)
			}
		}
	})
	t.Run("gzip", func(t *testing.T) {
		_, err := grpcOf(t, c).Counts(devtest.Context(t), &pb.CountsRequest{}, grpc.UseCompressor(gzip.Name))
		must.Succeed(t, err)
	})
	t.Run("long headers", func(t *testing.T) {
		for size, want := range map[int]int{16000: http.StatusOK, 16400: http.StatusRequestHeaderFieldsTooLarge} {
			web{addr: addr, headers: map[string]string{"X-Trace": strings.Repeat("x", size)}}.expect(t, countsPath, aQuery, want)
		}
	})
	t.Run("mistakes are counted and logged", func(t *testing.T) {
		const wrong = `{"id": "e2", "type": "auth", "fields": {"novel": "x"}}`
		web{addr: addr}.expect(t, eventsPath, wrong, http.StatusBadRequest)
		web{addr: addr}.after(t, web{addr: addr}).expect(t, eventsPath, wrong, http.StatusBadRequest)
		web{addr: addr}.expect(t, "/v1/events/batch?timeout_ms=30000", `{"events": [`+wrong+`]}`, http.StatusMultiStatus)
		_, err := grpcOf(t, c).Record(devtest.Context(t), &pb.RecordRequest{Id: "e2", Type: "auth", Fields: map[string]string{"novel": "x"}, TimeoutMs: 30000})
		metrics := web{addr: addr}.expect(t, "/metrics", "", http.StatusOK)
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(metrics, `velocity_rejected_total{code="unknown_field",kind="event"} 4`) {
			t.Errorf("gRPC gave %v, and the metrics don't count four rejected events", err)
		}
		expectLog(t, c.Nodes[0], "code=unknown_field field=...")
	})
}
