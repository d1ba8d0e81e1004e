package deploy

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestPrometheusTakesTheDashboardsQueries(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile("grafana/dashboard.json")), &dashboard))

	variables := strings.NewReplacer("$job", "velocity", "$__rate_interval", "1m")
	var rules []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, fmt.Sprintf("{record: query%d, expr: %q}", len(rules), variables.Replace(target.Expr)))
		}
	}
	if len(rules) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	file := filepath.Join(t.TempDir(), "rules.yaml")
	must.Succeed(t, os.WriteFile(file, fmt.Appendf(nil, "groups: [{name: dashboard, rules: [%s]}]", strings.Join(rules, ", ")), 0o600))
	output, err := exec.CommandContext(t.Context(), needs.Program(t, "promtool"), "check", "rules", file).CombinedOutput()
	if err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
