package server

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestAFullNodeSaysSoInHTTP2(t *testing.T) {
	t.Parallel()
	c := startWithFewDescriptors(t, false)
	fill(t, c, "")
	frames := http2.NewFramer(nil, connect(t, c.Nodes[0].Addr, http2.ClientPreface))
	_, err := frames.ReadFrame()
	must.Succeed(t, err)
	if last, is := must.Get(frames.ReadFrame()).(*http2.GoAwayFrame); !is || !strings.Contains(string(last.DebugData()), "connections") {
		t.Errorf("got %v", last)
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
