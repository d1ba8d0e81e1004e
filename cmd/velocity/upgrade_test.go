package main

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// startUnfinished returns a cluster with a lifetime feature, whose upgrade is unfinished.
func startUnfinished(t *testing.T) *historytest.Cluster {
	c := historytest.Start(t, "secret")
	c.Map.Active, c.Map.Features = version.Third, must.Get(featurefile.Parse("f.yaml", []byte(`
fields: {card: key, amount: integer}
features:
- {name: monthly, events: auth, by: card, window: 30d}
- {name: largest, events: auth, by: card, max: amount, window: lifetime}`)))
	return c
}

// expectFinish runs the command on a node that has some map. It wants a refusal that names something, or none if that is empty.
func expectFinish(t *testing.T, m *cluster.Map, command finishUpgradeCommand, refusal string) {
	t.Helper()
	var finished atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			finished.Store(true)
		}
		_ = json.NewEncoder(w).Encode(m) // the command reports a failure
	}))
	defer node.Close()
	command.Addr = node.Listener.Addr().String()
	err := command.Run(t.Context())
	if refused := refusal != ""; finished.Load() == refused || (err != nil) != refused || refused && !strings.Contains(err.Error(), refusal) {
		t.Errorf("finished is %t, with %v, but the refusal should name %q", finished.Load(), err, refusal)
	}
}

func TestAFinishThatWouldFlagFeaturesNeedsAYes(t *testing.T) {
	m, now := startUnfinished(t).Map, time.Now().UnixMilli()
	m.Coverage.UpgradedAt = now - feature.Day
	expectFinish(t, m, finishUpgradeCommand{}, "")

	m.Coverage.Term, m.Coverage.PromotedAt = 1, now-2*feature.Day
	expectFinish(t, m, finishUpgradeCommand{}, "monthly")
	expectFinish(t, m, finishUpgradeCommand{Yes: true}, "")
}

func TestAFinishIsRefusedUntilTheStandbyHasFinished(t *testing.T) {
	needs.FullRun(t)
	m, standby, place := startUnfinished(t).Map, startUnfinished(t), t.TempDir()
	backUp := func() {
		writer := must.Get(backup.Open(t.Context(), backup.Options{
			Store: must.Get(objects.Open(place)), Cluster: transfer.NewSender(standby.Client, standby.Map, standby.Map.Fingerprint, time.Minute),
			Patience: time.Minute, Log: slog.New(slog.DiscardHandler), Progress: func(backup.Report) {},
		}))
		must.Get(writer.CatchUp(t.Context()))
	}
	backUp()
	m.Coverage.Own.Followed = make([]region.Follower, 1)
	m.Coverage.Own.Followed[0].Cluster, m.Coverage.Own.Followed[0].URL = standby.Map.ID, place
	expectFinish(t, m, finishUpgradeCommand{Yes: true}, "would stop following")

	standby.EditMap(func(m *cluster.Map) { m.Active = version.Fourth })
	backUp()
	expectFinish(t, m, finishUpgradeCommand{}, "")
}
