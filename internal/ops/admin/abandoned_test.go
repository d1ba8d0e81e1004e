package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// A lateNetwork holds back the first change that is posted.
type lateNetwork struct {
	nodes map[string]Handler
	held  chan *http.Request
}

func (n lateNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		select {
		case n.held <- r:
			<-r.Context().Done()
			return nil, r.Context().Err()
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

func newLateNetwork() (lateNetwork, *slowSeat) {
	nodes := []cluster.Node{{ID: 1, Name: "a", Addr: "a"}, {ID: 2, Name: "b", Addr: "b"}, {ID: 3, Name: "c", Addr: "c"}}
	shared := &slowSeat{m: must.Get(cluster.NewMap("c", "", nodes, 3, 1, featurefile.Reference()))}
	shared.m.Nodes = append(shared.m.Nodes, cluster.Node{ID: 4, Name: "d", Addr: "d"})
	network := lateNetwork{map[string]Handler{}, make(chan *http.Request, 1)}
	overtaken := func(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) error {
		shared.m = shared.m.Next() // by the controller, which must stop no change that is waited for
		return shared.changeMap(ctx, change)
	}
	others := &Client{scheme: "http", http: &http.Client{Transport: network}}
	for _, n := range shared.m.Nodes {
		network.nodes[n.Addr] = NewHandler(Config{Self: n.ID, Node: shared, ChangeMap: overtaken, Others: others})
	}
	return network, shared
}

// setShards goes through the node that has no control seat.
func (n lateNetwork) setShards(t *testing.T, count string) {
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://d"+shardsPath+"?count="+count, nil)
	if w := n.deliver(r); w.Code != http.StatusOK {
		t.Error(w.Body)
	}
}

func TestAnAbandonedSeatDoesNotUndoALaterChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, shared := newLateNetwork()
		network.setShards(t, "5")
		network.setShards(t, AutoShards)
		w := network.deliver((<-network.held).WithContext(t.Context()))
		if w.Code != http.StatusServiceUnavailable || shared.m.FixedShards != 0 {
			t.Errorf("the late attempt got status %d, and left the count fixed at %d", w.Code, shared.m.FixedShards)
		}
	})
}

func TestKnownBugAChangeThatStillWaitsIsMadeAgainAfterAnother(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		network, shared := newLateNetwork()
		var first sync.WaitGroup
		first.Go(func() { network.setShards(t, "5") })
		held := <-network.held
		network.held <- held
		if network.deliver(held); shared.m.FixedShards != 5 { // its answer is lost
			t.Error("the first seat made no change")
		}
		network.setShards(t, AutoShards)
		first.Wait()
		if shared.m.FixedShards != 0 {
			broken = errors.New("the second change was undone")
		}
	})
	knownbug.Shows(t, "a change that still waits is made twice", broken)
}
