package prometheus

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestMain(m *testing.M) { devtest.Main(m) }

var (
	sampleLine = regexp.MustCompile(`(?m)^((?:velocity|process)_\w+)(?:\{(.*)\})? (\S+)$`)
	isCounter  = regexp.MustCompile(`^\w+_(total|count|sum|bucket)\{`)
	alertName  = regexp.MustCompile(`alertname="Velocity(\w+)"`)
	// These follow from how busy and how full the test's machine is.
	machineAlerts = []string{"SlowRequests", "SlowSyncs", "DiskFilling", "MemoryNearBound", "ClockSkew", "StreamLag"}
)

// samples has the value of each series.
type samples map[string]float64

// scrape reads some processes' metrics, as Prometheus does for a job.
func scrape(t *testing.T, job string, addrs ...string) samples {
	all := samples{}
	for _, addr := range addrs {
		target, text := fmt.Sprintf("job=%q,instance=%q", job, addr), ""
		all["up{"+target+"}"] = 0
		if reply, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addr+"/metrics", nil))); err == nil {
			text, all["up{"+target+"}"] = string(must.Get(io.ReadAll(reply.Body))), 1
			must.Succeed(t, reply.Body.Close())
		}
		for _, line := range sampleLine.FindAllStringSubmatch(text, -1) {
			if value := must.Get(strconv.ParseFloat(line[3], 64)); !math.IsNaN(value) && !math.IsInf(value, 0) {
				all[line[1]+"{"+target+","+line[2]+"}"] = value
			}
		}
	}
	return all
}

// total adds up the series whose names begin with a prefix.
func (s samples) total(prefix string) (sum float64) {
	for series, value := range s {
		if strings.HasPrefix(series, prefix) {
			sum += value
		}
	}
	return sum
}

// firing returns the alerts that fire after 25 minutes, if what happened between two scrapes happens again in every minute.
func firing(t *testing.T, rules string, before, after samples) []string {
	type object = map[string]any
	var input []object
	for series, value := range after {
		step := 0.0
		if isCounter.MatchString(series) {
			step = max(value-before[series], 0)
		}
		input = append(input, object{"series": series, "values": fmt.Sprintf("%f+%fx25", value, step)})
	}
	// promtool has no query of its own, but prints what it got in place of the nothing that this expects.
	query := object{"expr": `count by (alertname) (ALERTS{alertstate="firing"})`, "eval_time": "25m", "exp_samples": []object{}}
	file := filepath.Join(t.TempDir(), "test.json")
	must.Succeed(t, os.WriteFile(file, must.Get(json.Marshal(object{
		"rule_files": []string{must.Get(filepath.Abs(rules))},
		"tests":      []object{{"interval": "1m", "input_series": input, "promql_expr_test": []object{query}}},
	})), 0o600))
	output, err := exec.CommandContext(t.Context(), needs.Program(t, "promtool"), "test", "rules", file).CombinedOutput()
	found := alertName.FindAllStringSubmatch(string(output), -1)
	if err != nil && found == nil {
		t.Fatalf("promtool: %v: %s", err, output)
	}
	var names []string
	for _, name := range found {
		if !slices.Contains(machineAlerts, name[1]) {
			names = append(names, name[1])
		}
	}
	slices.Sort(names)
	return names
}

// expectFiring takes the names in order, and without their prefix.
func expectFiring(t *testing.T, scene string, got []string, want string) {
	t.Helper()
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("%s: %v fire, and not [%s]", scene, got, want)
	}
}
