package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// outageTest is for promtool. After five minutes two nodes die, and the third's series go on as its arguments say.
const outageTest = `
rule_files: [%q]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="velocity", instance="n1"}', values: "1x5 0x20"}
      - {series: 'up{job="velocity", instance="n2"}', values: "1x5 0x20"}
      - {series: 'up{job="velocity", instance="n3"}', values: "1x5 %s"}
      - {series: 'velocity_shards_without_majority{job="velocity", instance="n3"}', values: "0x5 %s"}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", severity="page"}) > bool 0
        eval_time: 25m
        exp_samples: [{labels: "{}", value: 1}]
`

func TestKnownBugNoAlertPagesWhenEveryNodeIsDown(t *testing.T) {
	pages := func(up, shardsDown string) error {
		file := filepath.Join(t.TempDir(), "outage.yaml")
		rules := must.Get(filepath.Abs("prometheus/alerts.yaml"))
		must.Succeed(t, os.WriteFile(file, fmt.Appendf(nil, outageTest, rules, up, shardsDown), 0o600))
		if output, err := exec.CommandContext(t.Context(), needs.Program(t, "promtool"), "test", "rules", file).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	must.Succeed(t, pages("1x20", "1x20"))
	knownbug.Shows(t, "no alert pages when every node is down", pages("0x20", "stale"), `got: *"?nil`)
}
