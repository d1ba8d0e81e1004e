package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/server/metrics"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// A loneNode is a cluster of one, with a real loop and a disk that can be made to fail.
type loneNode struct {
	*server
	disk   *simfs.FS
	hasher *event.Hasher
}

func startLoneNode(t *testing.T) loneNode { return startLoneNodeWith(t, 0) }

func startLoneNodeWith(t *testing.T, memory int64) loneNode {
	t.Helper()
	n := loneNode{&server{loop: must.Get(realhost.NewLoop()), entrance: &entrance{metrics: metrics.New("test")}}, simfs.New(1), event.NewHasher(nil)}
	layout := must.Get(cluster.NewMap("test", n.hasher.Fingerprint(), []cluster.Node{{ID: 1}}, 1, 1, featurefile.Reference()))
	n.operator = host.Await(n.loop, func() *node.Node {
		return must.Get(node.Open(node.Config{ID: 1, Hasher: event.NewHasher(nil), Host: n.loop, FS: n.disk, Dir: "/data", Witness: witness.InMemory(), Map: layout, Memory: memory}))
	}).Operator()
	n.operator.AllowFounding()
	t.Cleanup(func() {
		must.Succeed(t, n.operator.Close())
		n.loop.Close()
	})
	n.awaitReady(t)
	return n
}

func (n loneNode) awaitReady(t *testing.T) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if status := n.operator.Status(); !status.Ready {
			return fmt.Errorf("the node's status is %+v", status)
		}
		return nil
	})
}

func (n loneNode) eventsOf(prefix string, count int) (events [][]byte) {
	for i := range count {
		head := event.Head{ID: fmt.Sprintf("%s%0100d", prefix, i), Time: time.Now().UnixMilli(), Version: 1}
		events = append(events, new(event.Builder).Append(nil, n.hasher, head))
	}
	return events
}

// A stalledReceiver takes nothing of an export's events until it is let go.
type stalledReceiver struct {
	*httptest.ResponseRecorder
	stalled func()
	letGo   chan struct{}
}

func (r stalledReceiver) Write(p []byte) (int, error) {
	if len(p) > 100 {
		r.stalled()
		<-r.letGo
	}
	return r.ResponseRecorder.Write(p)
}

func TestAStalledExportDoesNotKeepAReplicaClosed(t *testing.T) {
	t.Parallel()
	n := startLoneNode(t)
	must.Succeed(t, n.operator.Import(devtest.Context(t), n.eventsOf("a", 40_000))) // more than an export reads ahead
	stalled, ended := make(chan struct{}), make(chan struct{})
	receiver := stalledReceiver{httptest.NewRecorder(), sync.OnceFunc(func() { close(stalled) }), make(chan struct{})}
	letGo := sync.OnceFunc(func() { close(receiver.letGo) })
	defer letGo()
	go func() {
		defer close(ended)
		request := httptest.NewRequest(http.MethodGet, transfer.Prefix+"events?shard=0&node=1&arrived=false", nil)
		transfer.NewHandler(1, n.operator, nil, nil, nil).ServeHTTP(receiver, request)
	}()
	<-stalled
	time.Sleep(time.Second) // so that the reading of the log comes to wait too

	n.disk.FailSyncs(true)
	go func() { _ = n.operator.Import(t.Context(), n.eventsOf("b", 1)) }()
	devtest.Eventually(t, func() error { // the node may be unready for another reason before that
		status := n.operator.Status()
		if !slices.ContainsFunc(status.Shards, func(r replica.Status) bool { return r.Shard == 0 && r.Phase == membership.Opening }) {
			return fmt.Errorf("the replica hasn't closed: %+v", status)
		}
		return nil
	})
	n.disk.FailSyncs(false)
	n.awaitReady(t)

	letGo()
	if <-ended; !strings.Contains(receiver.Body.String(), "went out of service") {
		t.Error("the export didn't say why it ended")
	}
}

// A frozen file system holds up the loop, which submits the write-ahead log's writes itself.
func TestProbesAnswerWhileTheLoopIsHeldUp(t *testing.T) {
	t.Parallel()
	n, thaw := startLoneNode(t), make(chan struct{})
	defer close(thaw)
	n.metrics.WatchNode(n.operator, 1)
	n.metrics.WatchTraffic(n.operator.Traffic)
	n.loop.After(0, func() { <-thaw })
	for want, probe := range map[string]http.Handler{`"not_ready"`: n.probe("ready", n.ready), "\nvelocity_ready 0\n": n.metrics.Handler()} {
		reply, answered := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(answered)
			probe.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/", nil))
		}()
		select {
		case <-answered:
		case <-devtest.Context(t).Done():
			t.Fatalf("the probe for %q got no answer", want)
		}
		if !strings.Contains(reply.Body.String(), want) {
			t.Errorf("the reply lacks %q: %s", want, reply.Body)
		}
	}
}
