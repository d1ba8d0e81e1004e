package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/testing/must"
)

// A lateNetwork holds back the first change that is posted.
type lateNetwork struct {
	nodes map[string]Handler
	held  chan *http.Request
	reset chan struct{} // is closed to break its connection
}

func (n lateNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		select {
		case n.held <- r:
			select {
			case <-r.Context().Done():
			case <-n.reset:
			}
			return nil, io.ErrUnexpectedEOF
		default:
		}
	}
	return n.deliver(r).Result(), nil
}

func (n lateNetwork) deliver(r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	n.nodes[r.URL.Host].ServeHTTP(w, r)
	return w
}

func (*slowSeat) Status() node.Status { return node.Status{} }

func (*slowSeat) Uptime() region.Uptime { return region.Uptime{} }

func onLateNetwork(t *testing.T, test func(t *testing.T, network lateNetwork, shared *slowSeat)) {
	synctest.Test(t, func(t *testing.T) {
		network, shared := newLateNetwork()
		test(t, network, shared)
	})
}

func (*slowSeat) AgreedTime() int64 { return time.Now().UnixMilli() }

func newLateNetwork() (lateNetwork, *slowSeat) {
	nodes := []cluster.Node{{ID: 1, Name: "a", Addr: "a"}, {ID: 2, Name: "b", Addr: "b"}, {ID: 3, Name: "c", Addr: "c"}}
	shared := &slowSeat{m: must.Get(cluster.NewMap("c", "", nodes, 3, 1, featurefile.Reference()))}
	shared.m.Nodes = append(shared.m.Nodes, cluster.Node{ID: 4, Name: "d", Addr: "d"})
	network := lateNetwork{map[string]Handler{}, make(chan *http.Request, 1), make(chan struct{})}
	overtaken := func(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) error {
		shared.m = shared.m.Next() // by the controller, which must stop no change that is waited for
		return shared.changeMap(ctx, change)
	}
	others := clientOver(network)
	for _, n := range shared.m.Nodes {
		network.nodes[n.Addr] = NewHandler(Config{Self: n.ID, Node: shared, ChangeMap: overtaken, Others: others})
	}
	return network, shared
}

type command struct{ path, body string }

func askShards(count string) command { return command{path: shardsPath + "?count=" + count} }

// post goes through the node that has no control seat.
func (n lateNetwork) post(t *testing.T, c command) *httptest.ResponseRecorder {
	return n.deliver(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://d"+c.path, strings.NewReader(c.body)))
}

func (n lateNetwork) succeed(t *testing.T, c command) {
	if w := n.post(t, c); w.Code != http.StatusOK {
		t.Error(w.Body)
	}
}

func TestAnAbandonedSeatDoesNotUndoALaterChange(t *testing.T) {
	onLateNetwork(t, func(t *testing.T, network lateNetwork, shared *slowSeat) {
		network.succeed(t, askShards("5"))
		network.succeed(t, askShards(AutoShards))
		w := network.deliver((<-network.held).WithContext(t.Context()))
		if w.Code != http.StatusServiceUnavailable || shared.m.FixedShards != 0 {
			t.Errorf("the late attempt got status %d, and left the count fixed at %d", w.Code, shared.m.FixedShards)
		}
	})
}

// loseAnswer has the first seat make a change, whose answer is then lost, and returns what its command is told in the end.
func (n lateNetwork) loseAnswer(t *testing.T, change command, onItsWay func(*http.Request), meanwhile func()) (w *httptest.ResponseRecorder) {
	var first sync.WaitGroup
	first.Go(func() { w = n.post(t, change) })
	held := <-n.held
	n.held <- held
	held = held.Clone(held.Context())
	if onItsWay(held); n.deliver(held).Code != http.StatusOK {
		t.Error("the first seat made no change")
	}
	meanwhile()
	close(n.reset)
	first.Wait()
	return w
}

func TestAChangeThatStillWaitsIsNotMadeAgainAfterAnother(t *testing.T) {
	apply := func(name string) command {
		return command{featuresPath + "?yes=true", "fields: {card: key}\nfeatures: [{name: " + name + ", events: auth, by: card, window: 1h}]"}
	}
	undrain := command{path: NodeChange{Action: Undrain, Name: "d"}.path()}
	for name, c := range map[string]struct {
		first  command
		others []command
		want   string
	}{
		"shards":           {askShards("5"), []command{askShards(AutoShards)}, errReplaced.Error()},
		"features":         {apply("one"), []command{apply("two")}, errReplaced.Error()},
		"nodes":            {undrain, []command{{path: NodeChange{Action: Remove, Name: "d"}.path()}}, errReplaced.Error()},
		"many others":      {askShards("5"), slices.Repeat([]command{askShards("4"), askShards(AutoShards)}, 50), errForgotten.Error()},
		"an unrelated one": {askShards("5"), []command{undrain}, `"fixed_shards":5`},
	} {
		onLateNetwork(t, func(t *testing.T, network lateNetwork, shared *slowSeat) {
			shared.m.NodeNamed("d").Leaving = cluster.Draining
			var left cluster.Map
			w := network.loseAnswer(t, c.first, func(*http.Request) {}, func() {
				for _, other := range c.others {
					shared.m.Features, shared.m.Upcoming = shared.m.LatestFeatures(), nil
					network.succeed(t, other)
				}
				shared.m.Features, shared.m.Upcoming = shared.m.LatestFeatures(), nil
				left = *shared.m
			})
			if left.Version = shared.m.Version; !reflect.DeepEqual(&left, shared.m) {
				t.Errorf("%s: the change was made again", name)
			} else if !strings.Contains(w.Body.String(), c.want) {
				t.Errorf("%s: got %s", name, w.Body)
			}
		})
	}
}
