package server

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/faulttest/proxy"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugACutOffNodeKeepsItsCallers(t *testing.T) {
	t.Parallel()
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
	var broken error
	if status, _ := cut.call(t, "/routez", ""); status == http.StatusOK {
		broken = errors.New("it passes /routez, though only the others store events")
	}
	knownbug.Shows(t, "a cut-off node keeps its callers", broken)
}
