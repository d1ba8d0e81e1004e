package prometheus

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const (
	featureFile   = "../../internal/model/feature/featurefile/tallowmere.yaml"
	callsPerScene = 200
)

// A request is a login, or a read of its counts.
type request struct {
	fields map[string]string
	isRead bool
}

var (
	sound     = request{fields: map[string]string{"account": "a", "device": "d", "ip": "192.0.2.1", "email": "a@example.com"}}
	badValue  = request{fields: map[string]string{"account": "a", "device": "d", "ip": "unknown", "email": "a@example.com"}}
	noKeys    = request{fields: map[string]string{"country": "GB"}}
	badEvent  = request{fields: map[string]string{"account": "a", "phone": "p"}}
	badRead   = request{fields: badEvent.fields, isRead: true}
	soundRead = request{fields: sound.fields, isRead: true}
)

// A way sends a request, and ignores the reply.
type way struct {
	send func(request)
	// reports says that the nodes learn of its calls from a report, a moment later.
	reports bool
}

func overHTTP(t *testing.T, addr string) func(request) {
	return func(r request) {
		path, body := "/v1/events", map[string]any{"id": rand.Text(), "type": "login", "fields": r.fields}
		if r.isRead {
			path, body = "/v1/counts", map[string]any{"fields": r.fields}
		}
		text := strings.NewReader(string(must.Get(json.Marshal(body))))
		post := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+addr+path+"?timeout_ms=10000", text))
		post.Header.Set("Content-Type", "application/json")
		reply, err := http.DefaultClient.Do(post)
		if err != nil {
			t.Error(err)
			return
		}
		_, _ = io.Copy(io.Discard, reply.Body)
		_ = reply.Body.Close()
	}
}

func overGo(t *testing.T, c *devcluster.Cluster) func(request) {
	caller := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs()}))
	t.Cleanup(caller.Close)
	return func(r request) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var fields []client.Field
		for name, value := range r.fields {
			fields = append(fields, client.Text(name, value))
		}
		if r.isRead {
			_, _ = caller.Counts(ctx, client.Query{Fields: fields})
		} else {
			_, _ = caller.Record(ctx, client.Event{ID: rand.Text(), Type: "login", Fields: fields})
		}
	}
}

// A watched cluster has only its nodes scraped, as the manual says.
type watched struct {
	*devcluster.Cluster
	t *testing.T
}

func watch(t *testing.T) watched {
	return watched{devtest.Start(t, devcluster.Options{Nodes: 3, Features: featureFile}), t}
}

func (c watched) ways() map[string]way {
	return map[string]way{
		"HTTP":      {overHTTP(c.t, c.Nodes[0].Addr), false},
		"a proxy":   {overHTTP(c.t, devtest.StartProxy(c.t, c.Cluster, "").Addr), true},
		"Go client": {overGo(c.t, c.Cluster), true},
	}
}

func (c watched) scrape() samples { return scrape(c.t, "velocity", c.Addrs()...) }

// firingFor sends so many of an odd request, and then sound ones.
func (c watched) firingFor(w way, odd request, count int) []string {
	before := c.scrape()
	var calls sync.WaitGroup
	for range count {
		w.send(odd)
	}
	for range callsPerScene - count {
		calls.Go(func() { w.send(sound) })
	}
	calls.Wait()
	reported := float64(callsPerScene)
	if _, isMistake := odd.fields["phone"]; isMistake {
		reported -= float64(count)
	}
	devtest.Eventually(c.t, func() error {
		const calls = "velocity_client_calls_total"
		if got := c.scrape().total(calls) - before.total(calls); w.reports && got < reported {
			return fmt.Errorf("%v calls are reported", got)
		}
		return nil
	})
	return firing(c.t, "alerts.yaml", before, c.scrape())
}

// kill ends a node, and waits until the first one has a gauge above zero.
func (c watched) kill(node int, gauge string) {
	c.Nodes[node].Kill()
	devtest.Eventually(c.t, func() error {
		if scrape(c.t, "velocity", c.Nodes[0].Addr).total(gauge) == 0 {
			return fmt.Errorf("%s is 0", gauge)
		}
		return nil
	})
}

func TestACallersMistakesFireTheSameAlertsThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	c := watch(t)
	for name, w := range c.ways() {
		for _, scene := range []struct {
			name  string
			odd   request
			count int
			want  string
		}{
			{"sound calls", soundRead, 20, ""},
			{"one bad value", badValue, 1, ""},
			{"many bad values", badValue, 20, "InvalidFields"},
			{"events without keys", noKeys, 20, "UncountedEvents"},
			{"mistaken reads", badRead, 20, ""},
			{"mistaken events", badEvent, 20, "RejectedEvents"},
		} {
			expectFiring(t, scene.name+" through "+name, c.firingFor(w, scene.odd, scene.count), scene.want)
		}
	}
}

func TestEachNodeThatDiesFiresTheAlertsThatNameIt(t *testing.T) {
	t.Parallel()
	c := watch(t)
	ways := c.ways()
	c.kill(2, "velocity_shards_without_spare")
	expectFiring(t, "one node down", firing(t, "alerts.yaml", c.scrape(), c.scrape()), "NoSpareReplica NodeDown")

	c.kill(1, "velocity_shards_without_majority")
	for name, w := range ways {
		want := "FlaggedAnswers NoSpareReplica NodeDown NotStoring ShardsUnavailable"
		if w.reports {
			want = "ClientsFlagged ClientsNotStoring NoSpareReplica NodeDown ShardsUnavailable"
		}
		expectFiring(t, "two nodes down, through "+name, c.firingFor(w, sound, 0), want)
	}

	c.Nodes[0].Kill()
	expectFiring(t, "all nodes down", firing(t, "alerts.yaml", nil, c.scrape()), "ClusterDown NodeDown")
	expectFiring(t, "no node discovered", firing(t, "alerts.yaml", nil, samples{`up{job="other"}`: 1}), "ClusterDown")
}
