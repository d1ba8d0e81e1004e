package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/testing/must"
)

func TestOneAcceptanceResumesAShardWhoseReplicasAwaitAMend(t *testing.T) {
	for damaged := 1; damaged <= 2; damaged++ {
		client, fakes := startFakes(t)
		fakes[2].server.Close()
		for i, n := range fakes[:2] {
			n.phase, n.awaitsMend = membership.Waiting, i < damaged
		}
		if report := must.Get(client.AcceptRisk(t.Context(), []string{"all"})); len(report.Shards) != 1 || len(report.Failures) > 0 {
			t.Errorf("with %d damaged, got %+v", damaged, report)
		}
		for i, n := range fakes[:2] {
			if !slices.Contains(n.actions, "accept 0") {
				t.Errorf("with %d damaged, replica %d did %v", damaged, i, n.actions)
			}
		}
	}
}

func TestADamagedLogIsNotGivenUpForAShardThatCannotResume(t *testing.T) {
	client, fakes := startFakes(t)
	fakes[0].awaitsMend, fakes[1].phase = true, membership.Opening
	fakes[2].server.Close()
	report := must.Get(client.AcceptRisk(t.Context(), []string{"0"}))
	if !fakes[0].awaitsMend || len(report.Failures) != 1 || !strings.Contains(report.Failures[0].Error, "start a majority") {
		t.Errorf("it kept its log: %v; got %+v", fakes[0].awaitsMend, report)
	}
}

func TestAnAcceptanceDoesNotCoverAReplicaThatGoesDownDuringIt(t *testing.T) {
	client, fakes := startFakes(t)
	fakes[0].phase, fakes[1].phase = membership.Waiting, membership.Waiting
	fakes[2].server.Close()
	a := acceptance{
		fanout: &fanout{client: client, m: fakes[0].m}, beganWith: map[cluster.ShardID][]cluster.NodeID{0: {1, 2, 3}}, until: time.Now().Add(time.Hour),
	}
	again := a.round(t.Context(), must.Get(client.Status(t.Context())), func(cluster.ShardID) bool { return true })
	if len(again) > 0 || len(a.report.Shards) > 0 || len(a.report.Failures) != 1 {
		t.Errorf("got %+v, and another round for %v", a.report, again)
	}
}
