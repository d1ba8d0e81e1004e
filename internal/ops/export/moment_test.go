package export

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/knownbug"
)

// startChanging returns a cluster with two events and a bucket, whose map is edited once an export reads any.
func startChanging(t *testing.T, edit func(*cluster.Map)) *historytest.Cluster {
	t.Helper()
	c := historytest.Start(t, "secret")
	store(t, c, "a", "b")
	c.Buckets = []audit.Bucket{{Feature: "f", Key: []string{"key"}}}
	var once sync.Once
	c.Fault = func(cluster.NodeID) error {
		once.Do(func() { c.EditMap(edit) })
		return nil
	}
	return c
}

func TestAnExportIsOfOneMomentOrFails(t *testing.T) {
	t.Parallel()
	fewer, err := featurefile.Parse("test", []byte("fields: {card: key}\nfeatures: [{name: f, events: [auth], by: [card], window: 1h}]"))
	if err != nil {
		t.Fatal(err)
	}
	undone, err := featurefile.Reference().Evolve(fewer)
	if err == nil {
		undone, err = undone.Evolve(featurefile.Reference())
	}
	if err != nil {
		t.Fatal(err)
	}
	for want, edit := range map[string]func(*cluster.Map){
		"changed during": func(m *cluster.Map) { m.Features = undone },
		"was erased": func(m *cluster.Map) {
			m.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{At: 1})))
		},
		"a risk":           func(m *cluster.Map) { m.Features = m.Features.Renewed(0, []uint64{1}) },
		"features changed": func(m *cluster.Map) { m.Upcoming = fewer },
	} {
		for _, export := range []func(context.Context, io.Writer, Options) (Summary, error){Events, Buckets} {
			if _, err := export(t.Context(), io.Discard, Options{Client: startChanging(t, edit).Client}); err == nil ||
				!strings.Contains(err.Error(), want) {
				t.Errorf("got %v, not %q", err, want)
			}
		}
	}
}

func TestKnownBugAnExportFailsIfAnErasureComesDuringIt(t *testing.T) {
	t.Parallel()
	c := startChanging(t, func(m *cluster.Map) {
		m.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{At: 1})))
	})
	_, err := Events(t.Context(), io.Discard, Options{Client: c.Client})
	knownbug.Shows(t, "A steady stream of erasures can hold up other work", err, "was erased")
}

func TestBucketsAreNotExportedWhileShardsDifferInTheirRules(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	c.Map.Upcoming = featurefile.Reference()
	c.Map.Upcoming.Features[0].Window *= 2
	if _, err := Buckets(t.Context(), io.Discard, Options{Client: c.Client}); err == nil {
		t.Error("the export succeeded")
	}
}

// The new group was made, hidden, before the export began.
func TestBucketsAreNotExportedAcrossTheEndOfARegrouping(t *testing.T) {
	t.Parallel()
	regrouped := featurefile.Reference()
	regrouped.Version, regrouped.Features[0].Group.Since = 6, 3
	c := startChanging(t, func(m *cluster.Map) { m.Features = regrouped })
	c.Map.Features.Version = 5
	if _, err := Buckets(t.Context(), io.Discard, Options{Client: c.Client}); err == nil || !strings.Contains(err.Error(), "regrouped") {
		t.Errorf("got %v", err)
	}
}

func TestAnExportHasTheGapsThatWereNotedWhileItRan(t *testing.T) {
	t.Parallel()
	c := startChanging(t, func(m *cluster.Map) {
		m.Features = m.Features.WithGaps(missing.Gaps{Types: missing.Times{"auth": 12345}}, time.Now().UnixMilli())
	})
	var out strings.Builder
	if _, err := Events(t.Context(), &out, Options{Client: c.Client}); err != nil || !strings.Contains(out.String(), `\"auth\":12345`) {
		t.Errorf("got %s, %v", &out, err)
	}
}

func TestEveryShardBeginsItsBucketsBeforeAnyEnds(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	began, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	arrived := make(chan struct{})
	c.Fault = func(cluster.NodeID) error { // the two shards meet
		select {
		case arrived <- struct{}{}:
		case <-arrived:
		case <-began.Done():
		}
		return began.Err()
	}
	if _, err := Buckets(t.Context(), io.Discard, Options{Client: c.Client}); err != nil {
		t.Error(err)
	}
}
