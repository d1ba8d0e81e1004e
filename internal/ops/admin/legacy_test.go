package admin

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestAChangeIsTheSameAfterTheLastReleasesRoute(t *testing.T) {
	var got control.Change
	mux := http.NewServeMux()
	for pattern, parse := range legacyRoutes {
		mux.HandleFunc(pattern, func(_ http.ResponseWriter, r *http.Request) { got = must.Get(parse(r)) })
	}
	for _, sent := range []control.Change{
		&control.AddNode{Name: "d", Addr: "d:1", Zone: "a b"},
		&control.SetDeparture{Name: "d"},
		&control.SetDeparture{Name: "d", How: cluster.Draining},
		&control.SetDeparture{Name: "d1", How: cluster.Removing, Onward: true},
		&control.SetDeparture{Name: "d", How: cluster.Removing, Heir: "e"},
		&control.SetShards{Count: 5},
		new(control.SetShards),
		&control.ApplyFeatures{File: []byte("fields: {card: key}\nfeatures: [{name: n, events: auth, by: card, window: 1h}]"), Consent: true},
		new(control.Upgrade),
		&control.AddTombstones{Tombstones: event.Tombstone{At: 1}.Append(nil)},
	} {
		path, body, err := legacyRequest(sent)
		must.Succeed(t, err)
		mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)))
		if !reflect.DeepEqual(got, sent) {
			t.Errorf("%s gave %+v for %+v", path, got, sent)
		}
	}
}
