package main

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestABacktestHasNoValuesForAnExportsDroppedType(t *testing.T) {
	t.Parallel()
	const kept = "fields: {card: key}\nfeatures:\n  - {name: auths, events: auth, by: card, window: 1h}\n"
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile(t, kept+"  - {name: logins, events: login, by: card, window: 1h}")})
	for _, head := range []string{`"id":"l","type":"login"`, `"id":"a","type":"auth"`} {
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", `{`+head+`,"fields":{"card":"c"}}`)
	}
	events, out := filepath.Join(t.TempDir(), "events.jsonl"), filepath.Join(t.TempDir(), "out.csv")
	expectOutput(t, c, "export events --arrived -o "+events, 0)
	misspelt := featureFile(t, kept+"  - {name: logins, events: logn, by: card, window: 1h}")
	if result := devtest.Run(t, "backtest", "--features", misspelt, "-o", out, events); result.Code != 1 ||
		!strings.Contains(result.Stderr, "--ignore-type login") {
		t.Errorf("with a misspelt type, got %+v", result)
	}
	if result := devtest.Run(t, "backtest", "--features", featureFile(t, kept), "--ignore-type", "login", "-o", out, events); result.Code != 0 ||
		!strings.Contains(result.Stderr, "names their event type") {
		t.Fatalf("got %+v", result)
	}
	for _, row := range []string{`(?m)^l,[^,]+,$`, `(?m)^a,[^,]+,1$`} {
		if got := must.Get(os.ReadFile(out)); !regexp.MustCompile(row).Match(got) {
			t.Errorf("no row matches %s:\n%s", row, got)
		}
	}
}
