package server

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// A doubtedNode has a clock that no majority confirms, until it is mended.
type doubtedNode struct {
	admin.Witness
	m      *cluster.Map
	mended atomic.Bool
}

func (n *doubtedNode) Map() *cluster.Map { return n.m }

func (n *doubtedNode) AgreedTime() int64 {
	if n.mended.Load() {
		return time.Now().UnixMilli()
	}
	return 0
}

func TestANodeThatIsSecondsBehindStampsNoEvent(t *testing.T) {
	t.Parallel()
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteValue(w, current.NewClock(time.Now().Add(4*time.Second).UnixMilli()))
	}))
	t.Cleanup(peer.Close)
	prover, n := proverBeside(peer)
	var wrong atomic.Bool
	t.Cleanup(clockWatch{prover, realhost.New().Wall, askTimeEvery, &wrong, func(int64) {}}.run(t.Context()))
	await := func(want bool) {
		devtest.Eventually(t, func() error {
			if wrong.Load() != want {
				return errors.New("the node misjudges its clock")
			}
			return nil
		})
	}
	await(true)
	c := client.Over(timelyShare{frontShare{Share: pool.New(pool.Options{}, n.m, event.NewHasher(nil)).ShareOf("scorer")}, realhost.New(), &wrong}, nil)
	defer c.Close()
	reply, _ := c.Record(t.Context(), client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Int("card", 1)}})
	if reply.Outcome != client.Refused || reply.Features[0].Reason != client.ClockSkew || !reply.Time.IsZero() {
		t.Errorf("the reply is %+v", reply)
	}
	n.mended.Store(true)
	await(false)
}

func TestANodeWithoutSeatsAsksTheTimeAsSoonAsItsClockSteps(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		httpapi.WriteValue(w, current.NewClock(time.Now().UnixMilli()))
	}))
	t.Cleanup(peer.Close)
	stepsAfterEachQuestion := func() int64 { return time.Now().UnixMilli() - 4000*asked.Load() }
	prover, _ := proverBeside(peer)
	t.Cleanup(clockWatch{prover, stepsAfterEachQuestion, time.Hour, new(atomic.Bool), func(int64) {}}.run(t.Context()))
	devtest.Eventually(t, func() error {
		if asked.Load() < 3 {
			return errors.New("it waits for its next turn to ask")
		}
		return nil
	})
}

// Its coordinators compare each call with that time: see pool.TestANodeRefusesTheFirstCallAfterItsClockStepsBack.
func TestANodePassesOnTheAgreedTimeWithOrWithoutSeats(t *testing.T) {
	t.Parallel()
	peersTime := time.Now().Add(-time.Hour).UnixMilli()
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteValue(w, current.NewClock(peersTime))
	}))
	t.Cleanup(peer.Close)
	prover, n := proverBeside(peer)
	var agreed atomic.Int64
	t.Cleanup(clockWatch{prover, realhost.New().Wall, time.Hour, new(atomic.Bool), agreed.Store}.run(t.Context()))
	await := func(least int64) {
		devtest.Eventually(t, func() error {
			if agreed.Load() < least {
				return errors.New("the coordinators lack the agreed time")
			}
			return nil
		})
	}
	await(peersTime)
	n.mended.Store(true)
	await(time.Now().UnixMilli())
}

// proverBeside returns that of a node without seats, whose peer has them all.
func proverBeside(peer *httptest.Server) (admin.Prover, *doubtedNode) {
	members := []cluster.Node{{ID: 1, Name: "peer", Addr: peer.Listener.Addr().String()}}
	n := &doubtedNode{m: must.Get(cluster.NewMap("test", "f", members, 1, 1, featurefile.Reference()))}
	n.m.ID = "one"
	return admin.Prover{Self: 2, Node: n, Others: admin.NewClient("", nil, "")}, n
}

func TestANodeThatRefusesCallsForItsClockSaysSo(t *testing.T) {
	n := startLoneNode(t)
	if !n.ready() {
		t.Fatal("it isn't ready with a right clock")
	}
	n.clockWrong.Store(true)
	if status := (shownNode{n.operator, n.server}).Status(); n.ready() || n.routable() || status.Ready || !strings.Contains(status.Problem, "clock") {
		t.Errorf("ready is %v, routable %v, and the problem %q", n.ready(), n.routable(), status.Problem)
	}
}
