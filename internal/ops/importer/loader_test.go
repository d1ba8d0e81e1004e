package importer_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/importer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestALoaderOutlastsAllTheNodesThatItBeganWith(t *testing.T) {
	c := historytest.Start(t, "secret")
	c.Client.Patience = 5 * time.Second
	known := c.Map.Next()
	known.Nodes = known.Nodes[:1]
	loader := importer.NewLoader(c.Client, c.Hasher, func() *cluster.Map { return known })
	c.Servers[0].Close()
	known = c.Map
	old := intake.Event{ID: "a", Type: "auth", Time: time.Now().Add(-48 * time.Hour), Fields: []intake.Field{intake.Text("card", "c")}}
	if _, err := loader.Load(t.Context(), []*intake.Event{&old}, nil); err != nil || len(c.Log()) != 1 {
		t.Errorf("%d events are stored; error %v", len(c.Log()), err)
	}
}

func TestALoaderTellsARefusalFromAnOutage(t *testing.T) {
	c := historytest.Start(t, "secret")
	for status, lasts := range map[int]bool{http.StatusUnauthorized: true, http.StatusForbidden: true, http.StatusServiceUnavailable: false} {
		c.Client.Call = func(context.Context, string, string, string, io.Reader) (*http.Response, error) {
			return &http.Response{StatusCode: status, Body: http.NoBody}, nil
		}
		if err := importer.NewLoader(c.Client, c.Hasher, func() *cluster.Map { return c.Map }).CheckAccess(t.Context()); (err != nil) != lasts {
			t.Errorf("status %d: got %v", status, err)
		}
	}
}

func TestALoaderWidensAGapOnlyAsExpiredEventsKeepComing(t *testing.T) {
	c := historytest.Start(t, "secret")
	first := c.Map
	loader := importer.NewLoader(c.Client, c.Hasher, func() *cluster.Map { return first })
	for days := 1500; days >= 500; days -= 10 {
		old := intake.Event{ID: "a", Type: "auth", Time: time.Now().AddDate(0, 0, -days), Fields: []intake.Field{intake.Text("card", "c")}}
		must.Get(loader.Load(t.Context(), []*intake.Event{&old}, nil))
		if beyond := c.Map.Features.Expired["auth"] - old.Time.UnixMilli(); beyond < 1 || days == 1500 && beyond > 1 {
			t.Fatalf("the gap ends %d ms after an event that is %d days old", beyond, days)
		}
	}
	if changes := c.Map.Version - first.Version; changes > 20 {
		t.Errorf("the map changed %d times", changes)
	}
}
