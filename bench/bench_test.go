package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/bench/internal/results"
)

func TestAShortBenchmarkRecordsDrawsAndCleansUp(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Fatal("needs two cores")
	}
	data, out := t.TempDir(), t.TempDir()
	bench := exec.CommandContext(t.Context(), "go", "run", ".", "ladder", "hot-key", "death", "priorities", "import", "cold", "floor", "--dir", data, "--out", out,
		"--port=0", "--keep-free-gb=0", "--server-cores=1", "--dev-arg=--memory=256MiB", "--cards=2000", "--cold-cards=2000",
		"--rates=500", "--saturation=500", "--peak=500", "--duration=3s", "--warmup=0s", "--peer-time=1s", "--load-arg=--timeout=20s",
		"--imports=import-jsonl,import-csv,import-parquet", "--import-events=1001")
	if text, err := bench.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	file, err := results.Open(filepath.Join(out, "results.json"))
	if err != nil {
		t.Fatal(err)
	}
	var cases []string
	for _, run := range file.Runs {
		cases = append(cases, run.System+" "+run.Case)
		if strings.HasPrefix(run.Case, "import") && run.OKShare != 1 ||
			run.Case == results.Ladder && (run.OKShare == 0 || run.Cost.Memory == 0) ||
			strings.HasPrefix(run.Case, "cold") && run.State.Views.Bytes == 0 ||
			run.Case == "priorities" && (len(run.Lags) == 0 || len(run.Phases()) != 4) ||
			run.Case == "hot-leader" && len(run.Marks) != 1 ||
			run.Case == results.Death && len(run.Marks) != 5 {
			t.Errorf("incomplete: %s, with the marks %v", run, run.Marks)
		}
	}
	want := []string{
		"velocity preload", "velocity ladder",
		"velocity hot-card", "velocity hot-account", "velocity hot-device", "velocity hot-ip", "velocity hot-leader",
		"velocity death", "velocity priorities-burst", "velocity priorities", "velocity audit",
		"velocity import-jsonl", "velocity audit", "velocity import-csv", "velocity backfill-csv", "velocity audit",
		"velocity import-parquet", "velocity audit",
		"velocity preload", "velocity cold-tenth", "velocity audit",
		"velocity preload", "velocity cold-whole", "velocity cold-cached", "velocity cold-evicted", "velocity cold-evicted",
		"velocity audit",
		"floor ladder",
	}
	if !slices.Equal(cases, want) {
		t.Errorf("ran %q, want %q", cases, want)
	}
	if plots, _ := filepath.Glob(filepath.Join(out, "*.svg")); len(plots) != 2 {
		t.Errorf("drew %q", plots)
	}
	if left, err := os.ReadDir(data); len(left) > 0 || err != nil {
		t.Errorf("left %v, %v", left, err)
	}
}

func TestCasesRunOnTheirSetUpsAndAreSummedUpLast(t *testing.T) {
	cases := []string{"go+reads", "http+tls+kill", "http+tls+proxy", "grpc-stream+tls+pause", "aged", "aged+tls", "deep+lap+own-disks", "deep+outcomes", "deep+outcomes-same-id+ordinary"}
	out := t.TempDir()
	bench := exec.CommandContext(t.Context(), "go", "run", ".", "cases", "--cases", strings.Join(cases, ","), "--dir", t.TempDir(), "--out", out,
		"--port=0", "--keep-free-gb=0", "--cards=2000", "--dev-arg=--memory=256MiB",
		"--aged-dir", t.TempDir(), "--aged-events=20000", "--aged-cards=2000", "--deep-cards=2000",
		"--peak=500", "--duration=3s", "--warmup=0s", "--load-arg=--timeout=20s")
	text, err := bench.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	file, err := results.Open(filepath.Join(out, "results.json"))
	if err != nil {
		t.Fatal(err)
	}
	runs := slices.DeleteFunc(file.Runs, func(r *results.Run) bool { return !slices.Contains(cases, r.Case) })
	if len(runs) != len(cases) || !strings.HasSuffix(string(text), results.Summary(runs)) {
		t.Fatalf("the summary of all cases doesn't come last:\n%s", text)
	}
	for _, run := range runs {
		if run.OKShare != 1 || run.Floor == 0 || run.CallerCPU == 0 || (run.Cost.SettledCPU == 0) != (len(run.Marks) > 0) {
			t.Errorf("incomplete: %s\n%s", run.Case, text)
		}
	}
}
