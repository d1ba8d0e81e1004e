package faulttest_test

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/faulttest/check"
	"example.com/velocity/internal/tools/faulttest/record"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// requirePass fails unless a command found every promise kept, and exercised all but some.
func requirePass(t *testing.T, result devtest.Result, mayBeUnexercised ...string) {
	t.Helper()
	var report check.Report
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || result.Code != 0 {
		t.Fatalf("exit code %d, %v\n%s\n%v", result.Code, err, result.Stderr, &report)
	}
	for _, promise := range report.Results {
		if promise.Checked == 0 && !slices.Contains(mayBeUnexercised, promise.Name) {
			t.Errorf("%s wasn't exercised", promise.Name)
		}
	}
}

// chancy lists the promises that a short run on a slow machine may not happen to exercise.
var chancy = []string{"stale", "limit", "strict"}

// The whole run lasts as long as the CPU needs for its requests and checks, so only each wait for the cluster has a limit.
func TestShortRun(t *testing.T) {
	dir := t.TempDir()
	requirePass(t, devtest.RunUntil(t.Context(), t, "fault-test", "--short", "--seed", "1", "--json", "--dir", dir), chancy...)
	recorded := must.Get(record.Load(filepath.Join(dir, "record.jsonl")))
	for _, way := range []string{record.Relayed, record.Direct, record.Proxied, record.HTTP, record.GRPC} {
		if !slices.ContainsFunc(recorded.Ops, func(op *record.Op) bool { return op.Way == way && op.Outcome == record.Stored }) {
			t.Errorf("nothing was stored by the way %q", way)
		}
	}
	for _, wait := range recorded.Waits {
		if took := wait.End - wait.Start; took > time.Minute {
			t.Errorf("it waited %v for %s", took, wait.For)
		}
	}
}

// The cluster's doors are open, so that frames travel as in a large one.
func TestRecordThenCheck(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{CloseAfter: time.Second, TLS: true, Args: []string{"--doors=always"}})
	file := filepath.Join(t.TempDir(), "record.jsonl")
	recording := devtest.Run(t, "fault-test", "record", file, "--nodes", strings.Join(cluster.Addrs(), ","),
		"--ca", cluster.CredentialsFile("ca.pem"), "--token", cluster.Token,
		"--features", "../../model/feature/featurefile/tallowmere.yaml", "--close-after", "1s", "--duration", "1s", "--rate", "300")
	if recording.Code != 0 {
		t.Fatal(recording.Stderr)
	}
	requirePass(t, devtest.Run(t, "fault-test", "check", file, "--json"),
		append(chancy, "refused", "available", "minority", "ready")...)
	if !slices.ContainsFunc(cluster.Addrs(), func(addr string) bool {
		metrics, err := cluster.Admin.Call(devtest.Context(t), addr, http.MethodGet, "/metrics", nil)
		must.Succeed(t, err)
		defer metrics.Body.Close()
		return regexp.MustCompile(`\nvelocity_door_parts_total [1-9]`).Match(must.Get(io.ReadAll(metrics.Body)))
	}) {
		t.Error("no frame went through a door")
	}
}

func TestRefusesBadOptions(t *testing.T) {
	for flags, want := range map[string]string{
		"--seats 4":           "3 or 5 seats",
		"--seats 5 --nodes 3": "from 5 to 300 nodes",
		"--nodes 301":         "from 3 to 300 nodes",
		"--faults flood":      `no fault "flood"`,
		"--rate 0":            "the rate must be",
		"--dir .":             "isn't empty",
		"check faulttest.go":  "not a fault test record",
	} {
		result := devtest.Run(t, append([]string{"fault-test"}, strings.Fields(flags)...)...)
		if result.Code == 0 || !strings.Contains(result.Stderr, want) {
			t.Errorf("%s: exit code %d, %q; want %q", flags, result.Code, result.Stderr, want)
		}
	}
}
