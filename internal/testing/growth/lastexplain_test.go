package growth

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// buildBackdated builds the last release with a clock that is $HOURS_AGO behind.
func buildBackdated(t *testing.T) string {
	source, dir := devtest.LastRelease.Source(t), t.TempDir()
	changed := map[string]string{}
	for file, now := range map[string]string{"internal/platform/host/realhost/realhost.go": "time.Now()", "client/call.go": "call.started"} {
		path := filepath.Join(source, file)
		backdate := strings.NewReplacer("import (", `import ("os"`, now+".UnixMilli()", now+".Add(-ago).UnixMilli()")
		text := backdate.Replace(string(must.Get(os.ReadFile(path)))) + `var ago, _ = time.ParseDuration(os.Getenv("HOURS_AGO") + "h")`
		changed[path] = filepath.Join(dir, filepath.Base(file))
		must.Succeed(t, os.WriteFile(changed[path], []byte(text), 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "velocity")
	must.Succeed(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": changed})), 0o600))
	must.Succeed(t, devtest.Build(source, binary, "-trimpath", "-overlay", overlay))
	return binary
}

func TestKnownBugANodeOfTheLastReleaseExplainsTheReplayOfAnExpiredEvent(t *testing.T) {
	t.Parallel()
	features := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(features, []byte("fields: {card: key}\nfeatures: [{name: auths, events: [auth], by: [card], window: 7d}]"), 0o600))
	last := devtest.LastRelease.Binary(t)
	c := must.Get(devcluster.New(devcluster.Options{
		Binary: buildBackdated(t), Dir: t.TempDir(), Nodes: 2, Seats: 1, Shards: 1, Features: features, Memory: 512 << 20, RecomputeEvery: time.Second,
	}))
	defer func() { must.Succeed(t, c.Destroy()) }()
	seated, asked := c.Nodes[0], c.Nodes[1]
	for _, n := range c.Nodes {
		n.Argv = slices.Concat([]string{"env", ""}, n.Argv)
	}
	pay := func(hoursAgo int, id, card string) {
		killAll(c)
		for _, n := range c.Nodes {
			n.Argv[1] = fmt.Sprint("HOURS_AGO=", hoursAgo)
		}
		must.Succeed(t, c.Start(devtest.Context(t)))
		var got map[string]int64
		awaitThat(t, id+" is stored", func() bool {
			got, _ = okValues("http://"+seated.Addr+"/v1/events", fmt.Sprintf(`{"id": %q, "type": "auth", "fields": {"card": %q}}`, id, card))
			return len(got) > 0
		})
		if got["auths"] != 1 {
			t.Fatalf("the reply to %q is %v", id, got)
		}
		succeed(t, reach(c, "recompute")) // so that it is logged at this time
	}
	const day, askedAbout = 24, 84
	pay(askedAbout+11*day, "replayed", "a")
	pay(askedAbout+11*day-2, "second", "b") // these end its log file, and date that
	pay(askedAbout+11*day-4, "third", "c")
	pay(askedAbout+6*day, "replayed", "a")
	pay(askedAbout, "asked about", "a")
	at := time.Now().Add(-askedAbout * time.Hour).Format(time.RFC3339Nano)

	seated.Argv, asked.Argv = append([]string{last}, seated.Argv[3:]...), append([]string{devtest.Binary(t)}, asked.Argv[3:]...)
	devtest.Restart(t, c.Nodes...)
	var explained struct{ Value int64 }
	explain := func() (refused bool) {
		result := devtest.Run(t, "explain", "auths", "card=a", "--at", at, "--json", "--addr", asked.Addr)
		if result.Code == 0 {
			must.Succeed(t, json.Unmarshal([]byte(result.Stdout), &explained))
		}
		return strings.Contains(result.Stderr, "may be replays")
	}
	awaitThat(t, "the first copy has expired", func() bool { return explain() || explained.Value > 1 })
	var broken error
	if explained.Value > 1 {
		broken = fmt.Errorf("1 was served, and %d is explained", explained.Value)
	}
	knownbug.Shows(t, "a node of 0.4 doesn't say from when its log is whole", broken)
	roll(t, devtest.Binary(t), seated)
	awaitThat(t, "this release refuses", explain)
}
