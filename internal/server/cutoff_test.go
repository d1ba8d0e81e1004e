package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/faulttest/proxy"
)

// startWithThirdCutOff returns that node's caller.
func startWithThirdCutOff(t *testing.T) web {
	t.Helper()
	network, addrs := proxy.New(nil), map[int]string{}
	t.Cleanup(network.Close)
	c := devtest.Start(t, devcluster.Options{Advertise: func(i int, listen string) string {
		if addrs[i] == "" {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			network.Serve(listener, i+1, listen)
			addrs[i] = listener.Addr().String()
		}
		return addrs[i]
	}})
	network.Cut([]int{1, 2}, []int{3})
	network.Cut([]int{3}, []int{1, 2})
	cut := adminOf(c, 2)
	cut.expectMetric(t, "shards_without_majority", positive)
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
	cut.expectMetric(t, "ready", is(0))
	return cut
}

func TestACutOffNodeSendsItsCallersBackToTheirBalancer(t *testing.T) {
	t.Parallel()
	cut := startWithThirdCutOff(t)
	var dials atomic.Int64
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	cut.kept = &http.Transport{TLSClientConfig: cut.tls, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) }}
	defer cut.kept.CloseIdleConnections()
	conn := must.Get(grpc.NewClient("passthrough:"+cut.addr, grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	for end := time.Now().Add(3 * briefStay); time.Now().Before(end); {
		cut.expect(t, "/v1/counts?timeout_ms=20", aQuery, http.StatusOK)
	}
	if dials.Load() > 1 {
		t.Error("it sent a caller away though no balancer probes it")
	}
	balancer := web{addr: cut.addr}
	for protocol, call := range map[string]func(){
		"HTTP": func() { cut.expect(t, "/v1/counts?timeout_ms=20", aQuery, http.StatusOK) },
		"gRPC": func() { must.Get(pb.NewVelocityServiceClient(conn).Counts(devtest.Context(t), &pb.CountsRequest{})) },
	} {
		dials.Store(0)
		devtest.Eventually(t, func() error {
			balancer.call(t, "/routez", "")
			if call(); dials.Load() < 2 {
				return fmt.Errorf("the caller of %s keeps its connection", protocol)
			}
			return nil
		})
	}
}

func TestACutOffNodeDoesNotSayThatNoKeyIsBusy(t *testing.T) {
	t.Parallel()
	cut := startWithThirdCutOff(t)
	devtest.Eventually(t, func() error {
		if reply := cut.expect(t, "/v1/admin/local/top?followers=true", "", http.StatusOK); strings.TrimSpace(reply) != "{}" {
			return fmt.Errorf("it answers for these shards: %s", reply)
		}
		return nil
	})
}

func TestKnownBugACutOffNodePassesTheProbeForRouting(t *testing.T) {
	t.Parallel()
	cut := startWithThirdCutOff(t)
	var broken error
	if status, _ := cut.call(t, "/routez", ""); status == http.StatusOK {
		broken = errors.New("it passes /routez, though only the others store events")
	}
	knownbug.Shows(t, "a cut-off node is still given new callers", broken, "it passes /routez")
}
