package roundtrip

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
)

func TestDuckDBRecountsTheExportedBuckets(t *testing.T) {
	t.Parallel()
	needs.Program(t, "duckdb") // which is duckdb-cli on conda-forge
	c := devtest.Start(t, devcluster.Options{Shards: 4, Nodes: 3, CloseAfter: 2 * time.Second})
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	live := traffic(1, 3000, liveAges...)
	record(t, n1, live[:1000])
	velocity(t, n1, "export", "buckets") // so that later copies must correct published figures
	kill := time.AfterFunc(50*time.Millisecond, n2.Kill)
	record(t, n3, live[500:2000])
	kill.Stop()
	n2.Kill()
	velocity(t, n1, "erase", "card=card1", "account=account2", "--yes")
	importTraffic(t, n1, append(traffic(2, 3000, historyAges...), live[:300]...))
	devtest.Restart(t, n2)
	record(t, n2, live[1500:])
	n1.Kill()

	dir := t.TempDir()
	buckets := velocity(t, n3, "export", "buckets", "--json")
	velocity(t, n2, "export", "events", "-o", filepath.Join(dir, "events.jsonl"))
	for _, f := range featurefile.Reference().Features {
		if f.Window > time.Minute.Milliseconds() && !strings.Contains(buckets.Stdout, `"`+f.Name+`"`) {
			t.Errorf("no bucket of %s was exported", f.Name)
		}
	}
	if differences := recount(t, dir, buckets); differences != "" {
		t.Errorf("the recount differs:\n%.3000s", differences)
	}
	_, buckets.Stdout, _ = strings.Cut(buckets.Stdout, "\n")
	if differences := recount(t, dir, buckets); !strings.Contains(differences, "only in the recount") {
		t.Errorf("the recount missed a dropped bucket: %q", differences)
	}
}

// recount runs the manual's query on an export of buckets and dir's events.jsonl, and returns the rows that it lists.
func recount(t *testing.T, dir string, buckets devtest.Result) string {
	t.Helper()
	var summary struct {
		AsOf string `json:"as_of"`
	}
	if err := json.Unmarshal([]byte(buckets.Stderr), &summary); err != nil {
		t.Fatal(err)
	}
	writeFile(t, filepath.Join(dir, "buckets.jsonl"), []byte(buckets.Stdout))
	query := string(readFile(t, "../../../examples/recount.sql"))
	variables := fmt.Sprintf("SET VARIABLE as_of = '%s'; SET VARIABLE close_after = '2 seconds'", summary.AsOf)
	duckdb := exec.CommandContext(devtest.Context(t), "duckdb", "-bail", "-csv", "-noheader", "-cmd", variables)
	duckdb.Dir, duckdb.Stdin = dir, strings.NewReader(query)
	output, err := duckdb.CombinedOutput()
	if err != nil {
		t.Fatalf("duckdb: %v\n%s", err, output)
	}
	return string(output)
}
