package results

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func aDeath(t *testing.T) *Run {
	run := &Run{System: "velocity", Case: Death, Marks: []Mark{{1, "back, empty"}, {2.5, "caught up"}}}
	run.Offered, run.P99, run.OKShare, run.Wrong, run.Cost.Memory = 165_000, 1.75, 0.999999, 2, 3e9
	var err error
	run.Report, err = json.Marshal(map[string]any{"series": []Second{
		{Second: 1, P50: 0.85, P99: 1.5, Max: 4}, {Second: 2, P50: 1, P99: 12, Max: 1004}, {Second: 3, P50: 0.9, P99: 2, Max: 3},
	}})
	must(t, err)
	return run
}

func TestPrintedRunsAreReadBackFromAmongOtherText(t *testing.T) {
	want := aDeath(t)
	runs := parseTable("cut off in a li\n" + Heading() + "\nvelocity preload\n" + want.String() + "\n\nThe results are in /tmp\n")
	if len(runs) != 1 || !reflect.DeepEqual(runs[0], want) {
		t.Errorf("read %v from\n%v", runs, want)
	}
}

func TestAPrintedCaseIsDrawnAndMakesALadderWithItsOtherRates(t *testing.T) {
	first, other := aDeath(t), aDeath(t)
	first.Case, first.Floor, first.Steal = "deep+returns", 1.25, 0.5
	other.Case, other.Floor = "deep", 1
	second := *first
	second.Offered = 330_000
	file := File{Runs: parseTable(first.String() + "\n" + other.String() + "\n" + second.String())}
	if got, want := file.Ladders(), []*Run{first, &second}; !reflect.DeepEqual(got, want) {
		t.Errorf("the steps are %v, want %v", got, want)
	}
}

func TestMergingAddsEachRunOnce(t *testing.T) {
	dir := t.TempDir()
	here, err := Open(filepath.Join(dir, "here.json"))
	must(t, err)
	there, err := Open(filepath.Join(dir, "there.json"))
	must(t, err)
	must(t, there.Add(aDeath(t)))
	printed, ladder := filepath.Join(dir, "printed.txt"), &Run{System: "floor", Case: Ladder, Figures: Figures{Offered: 100}}
	must(t, os.WriteFile(printed, []byte(aDeath(t).String()+"\n"+ladder.String()), 0o600))

	for _, path := range []string{there.path, printed, there.path} {
		must(t, here.Merge(path))
	}
	saved, err := Open(here.path)
	must(t, err)
	if len(saved.Runs) != 2 || saved.Runs[0].MergedFrom != "there.json" || saved.Runs[1].System != "floor" {
		t.Errorf("the runs are %v", saved.Runs)
	}
	must(t, os.WriteFile(printed, []byte("no table"), 0o600))
	if here.Merge(printed) == nil {
		t.Error("a file without runs was taken")
	}
}

func TestAPhaseHasTheWorstLagsBetweenItsMarks(t *testing.T) {
	run := aDeath(t)
	run.Lags = []Lag{{0.5, 0.1, 1}, {1.5, 0.4, 2}, {2.2, 0.2, 9}, {2.9, 0.3, 3}}
	var got []Lag
	for _, phase := range run.Phases() {
		got = append(got, *phase.Lag)
	}
	if want := []Lag{{0, 0.1, 1}, {0, 0.4, 9}, {0, 0.3, 3}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
