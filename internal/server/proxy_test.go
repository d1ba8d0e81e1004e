package server

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAProxy(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	writer, reader := devtest.StartProxy(t, c, "record"), devtest.StartProxy(t, c, "read")
	rpc := func(p devtest.Proxy) pb.VelocityServiceClient {
		return grpcOf(t, &devcluster.Cluster{Nodes: []*devcluster.Node{{Addr: p.Addr}}})
	}
	t.Run("serves both APIs", func(t *testing.T) {
		caller := web{addr: writer.Addr}.after(t, web{addr: writer.Addr})
		caller.expect(t, eventsPath, `{"id": "e2", "type": "auth", "fields": {"crad": "tok_1"}}`, http.StatusBadRequest)
		caller.expect(t, "/v1/events/batch?timeout_ms=30000", `{"events": [`+anEvent+`]}`, http.StatusOK)
		caller.expectMetric(t, `request_duration_seconds_count{outcome="stored"}`, is(3))
		if reply := must.Get(rpc(writer).Record(devtest.Context(t), recordOf(3))); reply.GetFeatures()[0].GetValue() != 2 {
			t.Errorf("the second event got %v", reply)
		}
	})
	t.Run("has only its token's role, and lends it to no web page", func(t *testing.T) {
		web{addr: reader.Addr}.expect(t, countsPath, aQuery, http.StatusOK)
		web{addr: reader.Addr}.expect(t, eventsPath, anEvent, http.StatusForbidden)
		if _, err := rpc(reader).Record(devtest.Context(t), recordOf(4)); status.Code(err) != codes.PermissionDenied {
			t.Errorf("gRPC gave %v", err)
		}
		for _, headers := range []map[string]string{{"Origin": "http://other.example"}, {"Host": "other.example"}} {
			web{addr: writer.Addr, headers: headers}.after(t, web{addr: writer.Addr}).expect(t, eventsPath, anEvent, http.StatusForbidden)
		}
		if result := devtest.Run(t, "proxy", "--listen", ":0", "--addr", c.Nodes[0].Addr); !strings.Contains(result.Stderr, "--insecure") {
			t.Errorf("listening beyond loopback gave %+v", result)
		}
	})
	t.Run("sends a Go client to the nodes", func(t *testing.T) {
		if _, err := client.Dial(devtest.Context(t), client.Options{Addrs: []string{writer.Addr}}); !strings.Contains(fmt.Sprint(err), "this is a proxy") {
			t.Errorf("got %v", err)
		}
	})
	t.Run("finishes a request after SIGTERM", func(t *testing.T) {
		request := posting(eventsPath, "Expect: 100-continue\r\n", anEvent)
		conn := connect(t, writer.Addr, strings.TrimSuffix(request, anEvent))
		replies := bufio.NewReader(conn)
		readStatus(t, replies)
		must.Succeed(t, writer.Process.Signal(syscall.SIGTERM))
		must.Get(io.WriteString(conn, anEvent))
		if code := readStatus(t, replies); code != http.StatusOK {
			t.Errorf("got %d", code)
		}
	})
}

func TestAProxyStoresTheEventsOfAnOutageAfterIt(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	proxy := devtest.StartProxy(t, c, "record")
	caller, rpc := web{addr: proxy.Addr}, grpcOf(t, &devcluster.Cluster{Nodes: []*devcluster.Node{{Addr: proxy.Addr}}})
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	const attempts = 50
	for i := range attempts {
		request := recordOf(i)
		request.TimeoutMs = 4
		if reply := must.Get(rpc.Record(devtest.Context(t), request)); reply.GetOutcome() != pb.Outcome_OUTCOME_UNKNOWN {
			t.Fatalf("without a majority it got %v", reply)
		}
	}
	caller.expectMetric(t, "resend_held_events", is(attempts))
	devtest.Restart(t, c.Nodes[:2]...)
	caller.expectMetric(t, `resend_events_total{end="stored"}`, is(attempts))
	if reply := must.Get(rpc.Record(devtest.Context(t), recordOf(attempts))); reply.GetFeatures()[0].GetValue() != attempts+1 {
		t.Errorf("the next attempt got %v", reply)
	}
}

func TestAProxyKeepsNoEventThatAStandbyRefuses(t *testing.T) {
	t.Parallel()
	proxy := devtest.StartProxy(t, devtest.Start(t, devcluster.Options{Nodes: 1, Standby: true}), "")
	rpc := grpcOf(t, &devcluster.Cluster{Nodes: []*devcluster.Node{{Addr: proxy.Addr}}})
	if reply := must.Get(rpc.Record(devtest.Context(t), recordOf(0))); reply.GetOutcome() != pb.Outcome_OUTCOME_REFUSED {
		t.Errorf("got %v", reply)
	}
	web{addr: proxy.Addr}.expectMetric(t, `resend_events_total{end="refused"}`, is(1))
}
