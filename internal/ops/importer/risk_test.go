package importer

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
)

// resumes make the maps with which each kind of shard goes on after an accepted risk.
var resumes = map[string]func(*cluster.Map){
	"the control shard": func(m *cluster.Map) {
		*m = *m.Resume(time.Now().UnixMilli())
		m.Features, m.Upcoming = m.Upcoming, nil
	},
	"a data shard": func(m *cluster.Map) {
		m.Features = control.Grant(m, []cluster.ChangeRequest{{Version: m.Features.Version, ID: 1}}, time.Now().UnixMilli()).Upcoming
	},
}

func TestACheckpointDoesNotOutliveAnAcceptedRisk(t *testing.T) {
	t.Parallel()
	for shard, resume := range resumes {
		c := historytest.Start(t, "secret")
		o := optionsFor(t, c, sampleCSV, foreignExport)
		o.Resume = true
		for i, want := range []int64{0, 2, 0} {
			if i == 2 {
				c.EditMap(resume)
			}
			if report, _ := Run(t.Context(), o); report.Resumed != want {
				t.Errorf("%s: run %d skipped %d rows, not %d", shard, i, report.Resumed, want)
			}
		}
	}
}

func TestAnImportThatOutlastsAnAcceptedRiskFails(t *testing.T) {
	t.Parallel()
	for shard, resume := range resumes {
		c, once := historytest.Start(t, "secret"), new(sync.Once)
		c.Fault = func(cluster.NodeID) error {
			once.Do(func() { c.EditMap(resume) })
			return nil
		}
		if report, err := Run(t.Context(), optionsFor(t, c, sampleCSV)); err == nil || !strings.Contains(err.Error(), "risk") || report.Resumable {
			t.Errorf("%s: got %+v, %v", shard, report, err)
		}
	}
}

// The map learns of a risk some time after it was accepted. Until then only the shard itself knows.
func TestAnImportThatEndsBeforeTheMapHasAnAcceptedRiskFails(t *testing.T) {
	t.Parallel()
	c, once := historytest.Start(t, "secret"), new(sync.Once)
	c.AllShardsAsked = func() { once.Do(func() { c.EditMap(resumes["a data shard"]) }) }
	if report, err := Run(t.Context(), optionsFor(t, c, sampleCSV)); !errors.Is(err, transfer.ErrRiskAccepted) || report.Resumable {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestAnImportThatIsStoppedTellsOfAnAcceptedRisk(t *testing.T) {
	t.Parallel()
	p := startPipe(t, Reading{})
	p.write(write{line("a", `"card":"c"`), 1})
	p.cluster.EditMap(resumes["a data shard"])
	p.write(write{line("b", `"amount":19.99`), 1})
	if _, err := p.end(); !errors.Is(err, transfer.ErrRiskAccepted) {
		t.Errorf("got %v", err)
	}
}

func TestAnImportThatOutlastsAReturnOnSnapshotsFails(t *testing.T) {
	t.Parallel()
	for _, mapLacksTheBreak := range []bool{false, true} {
		p := startPipe(t, Reading{})
		p.cluster.KeepsBreaks = mapLacksTheBreak
		goBack := p.cluster.Snapshot()
		p.write(write{line("a", `"card":"c"`), 1})
		goBack()
		p.write(write{line("b", `"card":"c"`), 1})
		if stored, err := p.end(); !strings.Contains(fmt.Sprint(err), "load them all again") {
			t.Errorf("with %d rows of 2 stored, got %v", stored, err)
		}
	}
}

func TestACheckpointDoesNotOutliveAReturnOnSnapshots(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	o, goBack := optionsFor(t, c, sampleCSV, foreignExport), c.Snapshot()
	o.Resume = true
	for i, want := range []int64{0, 2, 0, 2} {
		if i == 2 {
			goBack()
		}
		if report, _ := Run(t.Context(), o); report.Resumed != want || len(c.Distinct()) != 2 {
			t.Errorf("run %d skipped %d rows, not %d, and left %d stored", i, report.Resumed, want, len(c.Distinct()))
		}
	}
}

func TestAnImportFromAPipeThatNeverClosesStopsOnceRowsMayBeLost(t *testing.T) {
	t.Parallel()
	for phrase, lose := range map[string]func(*historytest.Cluster){
		"load them all again": func(c *historytest.Cluster) { c.Snapshot()() },
		"risk":                func(c *historytest.Cluster) { c.EditMap(resumes["a data shard"]) },
	} {
		t.Run(phrase, func(t *testing.T) {
			t.Parallel()
			p := startPipe(t, Reading{})
			p.write(write{line("a", `"card":"c"`), 1})
			lose(p.cluster)
			p.await(func() bool { return len(p.ended) > 0 })
			if _, err := p.end(); strings.Count(fmt.Sprint(err), phrase) != 1 || errors.Is(err, errInterrupted) {
				t.Errorf("got %v", err)
			}
		})
	}
}
