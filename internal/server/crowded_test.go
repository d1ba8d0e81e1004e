package server

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/link"
)

func TestAFullNodeAnswersProbesAndTellsCallersWhy(t *testing.T) {
	t.Parallel()
	c := startWithFewDescriptors(t, false)
	fill(t, c, "")
	addr, ctx := c.Nodes[0].Addr, devtest.Context(t)
	web{addr: addr}.expect(t, "/healthz", "", http.StatusOK)
	refusal, err := http.ReadResponse(bufio.NewReader(connect(t, addr, readWith(""))), nil)
	must.Succeed(t, err)
	defer refusal.Body.Close()
	if body := string(must.Get(io.ReadAll(refusal.Body))); refusal.ContentLength < 0 || !strings.Contains(body, `"overloaded"`) {
		t.Errorf("a read got %q, of the length %d", body, refusal.ContentLength)
	}

	conn := must.Get(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	_, err = healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{})
	must.Succeed(t, err)
	_, err = pb.NewVelocityServiceClient(conn).Counts(ctx, &pb.CountsRequest{})
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "connections") {
		t.Errorf("a gRPC call got %v", err)
	}
}

func TestIdleConnectionsKeepNoNewCallerOut(t *testing.T) {
	t.Parallel()
	for server, headers := range map[string]string{"express": "", "net/http": "Origin: http://localhost\r\n"} {
		c := startWithFewDescriptors(t, false)
		request := posting(countsPath, headers, aQuery)
		for _, conn := range fill(t, c, "") {
			must.Get(io.WriteString(conn, request[1:]))
			readStatus(t, bufio.NewReader(conn))
		}
		devtest.Eventually(t, func() error { // whose patience is shorter than idleTimeout
			conn := connect(t, c.Nodes[0].Addr, request)
			defer conn.Close()
			if status := readStatus(t, bufio.NewReader(conn)); status != http.StatusOK {
				return fmt.Errorf("beside the idle connections of %s, a new caller got %d", server, status)
			}
			return nil
		})
	}
}

func TestOnlyACallersOwnConnectionThatHasIdledForAWhileMakesRoom(t *testing.T) {
	p := newPlaces(1024, 3*memoryPerCaller, true)
	arrive := func(caller string) (*connection, error) {
		own, _ := net.Pipe()
		c := &connection{socket: link.NewSocket(own)}
		p.admit(c)
		return c, p.charge(c, caller)
	}
	own, others := must.Get(arrive("a")), must.Get(arrive("b"))
	longAgo, notYet := -int64(idleGrace), int64(time.Since(processStart)+time.Hour)
	others.idleSince.Store(longAgo)
	for _, since := range []int64{0, notYet, longAgo} {
		own.idleSince.Store(since)
		if _, err := arrive("a"); (err == nil) != (since == longAgo) || own.counted != (err != nil) || !others.counted {
			t.Errorf("beside one that is idle since %d, a connection got %v", since, err)
		}
	}
}

func TestLimitWithoutTLSOneCallerCrowdsOutTheRest(t *testing.T) {
	t.Parallel()
	c := startWithFewDescriptors(t, false)
	fill(t, c, "a-flood")
	var broken error
	other := connect(t, c.Nodes[0].Addr, posting(eventsPath, "Authorization: Bearer a-scorer\r\n", anEvent))
	if status := readStatus(t, bufio.NewReader(other)); status != http.StatusOK {
		broken = fmt.Errorf("another caller's event got %d", status)
	}
	knownbug.Limit(t, "without TLS all callers have one share", broken, "got 503")
}
