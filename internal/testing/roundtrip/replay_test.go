package roundtrip

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAReplayCountsOnceAlsoInALongerWindowThatIsAddedLater(t *testing.T) {
	t.Parallel()
	const before = "fields: {card: key}\nfeatures:\n  - {name: week, events: [auth], by: [card], window: 7d}\n"
	const after = before + "  - {name: month, events: [auth], by: [card], window: 30d}\n"
	dir := t.TempDir()
	file := writeFile(t, filepath.Join(dir, "before.yaml"), []byte(before))
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Features: file}).Nodes[0]
	sent := func(id string, hoursAgo int64) body {
		return body{id, "auth", time.Now().Add(-time.Duration(hoursAgo) * time.Hour).UnixMilli(), map[string]any{"card": "c"}}
	}
	velocity(t, node, "import", writeLines(t, []body{sent("a", 25), sent("b", 10*24)}))
	record(t, node, []body{sent("a", 0), sent("b", 0)})
	velocity(t, node, "features", "apply", writeFile(t, filepath.Join(dir, "after.yaml"), []byte(after)))
	for _, check := range []string{"recompute", "audit"} {
		if week, month := read(t, node, "week", "card", "c"), read(t, node, "month", "card", "c"); week != "2" || month != "2" {
			t.Errorf("before the %s, two ids count %s times in a week and %s in a month", check, week, month)
		}
		velocity(t, node, check)
	}
}
