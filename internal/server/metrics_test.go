package server

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// checkMetric returns an error unless the series that start with prefix add up to a value that is wanted.
func (w web) checkMetric(t *testing.T, prefix string, wanted func(float64) bool) error {
	t.Helper()
	var sum float64
	var series []string
	for line := range strings.Lines(w.expect(t, "/metrics", "", http.StatusOK)) {
		if strings.HasPrefix(line, "velocity_"+prefix) {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64)
			must.Succeed(t, err)
			sum, series = sum+value, append(series, line)
		}
	}
	if len(series) == 0 || !wanted(sum) {
		return fmt.Errorf("%s is %q", prefix, series)
	}
	return nil
}

// expectMetric waits until checkMetric passes.
func (w web) expectMetric(t *testing.T, prefix string, wanted func(float64) bool) {
	t.Helper()
	devtest.Eventually(t, func() error { return w.checkMetric(t, prefix, wanted) })
}

func is(want float64) func(float64) bool { return func(got float64) bool { return got == want } }

func positive(got float64) bool { return got > 0 }

func TestFaultsMoveTheMetrics(t *testing.T) {
	const shards = 4
	c := devtest.Start(t, devcluster.Options{Shards: shards, TLS: true, Args: []string{"--recompute-every=1h"}})
	n1 := adminOf(c, 0)
	n1.expectMetric(t, "shards_without_spare", is(0))

	n1.expect(t, eventsPath, anEvent, http.StatusOK)
	n1.expect(t, eventsPath, anEvent, http.StatusOK)
	n1.expect(t, eventsPath, `{"id": "e2", "type": "auth", "fields": {"card": "rare", "ip": "nonsense"}}`, http.StatusOK)
	n1.expectMetric(t, `request_duration_seconds_count{outcome="stored"}`, is(3))
	n1.expectMetric(t, "duplicates_total", positive)
	n1.expect(t, eventsPath, "{]", http.StatusBadRequest)
	n1.expectMetric(t, `invalid_fields_total{field="ip"}`, is(1))
	n1.expectMetric(t, "sync_duration_seconds_count", positive)

	// A replica leaves a third of the keys to its peers, and never loads those. Of this many, each replica counts some.
	const rareCards = 24
	for i := range rareCards {
		n1.expect(t, eventsPath, fmt.Sprintf(`{"id": "rare-%d", "type": "auth", "fields": {"card": "rare-%[1]d"}}`, i), http.StatusOK)
	}

	sent := 0
	sendAnother := func() {
		sent++
		n1.expect(t, eventsPath, fmt.Sprintf(`{"id": "more-%d", "type": "auth", "fields": {"card": "tok_1"}}`, sent), http.StatusOK)
	}
	devtest.Eventually(t, func() error { // a new shard streams its first rows at once, and only later ones wait
		sendAnother()
		return n1.checkMetric(t, "stream_behind_rows", positive)
	})
	for _, name := range []string{"recompute_lag_seconds", "live_keys", "cache_bytes", "cache_hits_total", "counters_memory_bytes"} {
		n1.expectMetric(t, name, positive)
	}
	n1.expect(t, "/v1/admin/audit", "{}", http.StatusOK)
	n1.expectMetric(t, "stream_behind_rows", is(0))
	n1.expectMetric(t, "runs", positive)
	for _, path := range []string{"applied", "stream", "recompute"} {
		n1.expectMetric(t, `log_position{path="`+path, positive)
	}
	for range 8 { // a recompute confirms a run without writing it, so these make enough for a merge
		sendAnother()
		n1.expect(t, "/v1/admin/audit", "{}", http.StatusOK)
	}
	for _, work := range []string{"log", "stream", "batch"} {
		n1.expectMetric(t, `background_bytes_total{direction="written",work="`+work, positive)
	}
	n1.expectMetric(t, `background_bytes_total{direction="read",work="batch"`, positive)
	n1.expectMetric(t, "recompute_lag_seconds", is(0))
	n1.expectMetric(t, "last_recompute_timestamp_seconds", positive)
	n1.expectMetric(t, "audit_differences", is(0))

	c.Nodes[2].Pause()
	n1.expectMetric(t, "peers_silent", is(1))
	n1.expectMetric(t, "shards_without_spare", is(shards))
	n1.expectMetric(t, "shards_without_majority", is(0))

	c.Nodes[1].Kill()
	n1.expectMetric(t, "shards_without_majority", is(shards))
	n1.expectMetric(t, "ready", is(0))
	n1.expect(t, "/readyz", "", http.StatusServiceUnavailable)
	n1.expect(t, "/v1/events", anEvent, http.StatusServiceUnavailable)
	n1.expectMetric(t, `values_total{reason="no_majority"`, positive)

	c.Nodes[2].Resume()
	devtest.Restart(t, c.Nodes[1])
	n1.expectMetric(t, "shards_without_spare", is(0))

	restarted := adminOf(c, 1)
	devtest.Eventually(t, func() error { // any replica may give the values
		for i := range rareCards { // which no start loads
			restarted.expect(t, "/v1/counts?timeout_ms=30000", fmt.Sprintf(`{"fields": {"card": "rare-%d"}}`, i), http.StatusOK)
		}
		if strings.Contains(restarted.expect(t, "/metrics", "", http.StatusOK), "\nvelocity_cache_misses_total 0\n") {
			return errors.New("no key was loaded after a restart")
		}
		return nil
	})
	metrics := n1.expect(t, "/metrics", "", http.StatusOK)
	expectOnlyKnownMetrics(t, metrics, "../../deploy/prometheus/alerts.yaml")
	expectOnlyKnownMetrics(t, metrics, "../../deploy/grafana/dashboard.json")
	expectMetricsAreDocumented(t, metrics)
}

func expectMetricsAreDocumented(t *testing.T, metrics string) {
	page := must.Get(os.ReadFile("../../docs/monitoring.md"))
	for _, match := range regexp.MustCompile(`# TYPE velocity_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !regexp.MustCompile("`" + match[1] + "[`{]").Match(page) {
			t.Errorf("the docs lack %s", match[1])
		}
	}
}

func expectOnlyKnownMetrics(t *testing.T, metrics, path string) {
	queries, err := os.ReadFile(path)
	must.Succeed(t, err)
	for _, name := range regexp.MustCompile(`\b(velocity|process)_[a-z_]+`).FindAllString(string(queries), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("%s uses %s, which nodes don't report", path, name)
		}
	}
}
