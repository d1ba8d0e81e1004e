package growth

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// nextRelease is what the author of a next release might change in the files under internal/. It stands in for that release.
// Each new format breaks this one's reader, and says in the node's log when it is used.
var nextRelease = []struct{ file, pattern, replacement string }{
	{"model/version/version.go", `import "fmt"`, `import ("fmt"; "sync"; "sync/atomic")`},
	{"model/version/version.go", `\z`, `
		var Finished atomic.Bool
		var used sync.Map

		func Used(what string) {
			if _, before := used.LoadOrStore(what, true); !before {
				println("next release:", what)
			}
		}

		func init() {
			next := Newest()
			next.Release, next.Cluster, next.Link, next.LastEntry, next.Run = "next", next.Cluster+1, next.Link+1, next.LastEntry+1, next.Run+1
			spoken = []Formats{Newest(), next}
		}`},
	{"server/view.go", `import \(`, `$0 next_ "example.com/velocity/internal/model/version"`},
	{"server/view.go", `s.view.Store\(next\)`, `$0; next_.Finished.Store(m.Active == next_.Newest().Cluster)`},

	// The newer link has four more bytes after the welcome.
	{"transport/link/handshake.go", `return &welcome, c.start\(\)`, `if welcome.Link == spoken.newest { c.reader.take(4) }; $0`},
	{"transport/link/handshake.go", `return c.start\(\)`, `if agreed == spoken.newest { c.stream.Write([]byte("more")); version.Used("link") }; $0`},

	// The map gains a member, which a control leader sets at once.
	{"model/cluster/map.go", `type Map struct \{`, "$0 Later string `json:\"later,omitempty\"`"},
	{"control/controller.go", `func \(c \*Controller\) Next\(.*\{`, `$0 if m.Founded && m.Later == "" { m = m.Next(); m.Later = "kept"; return m }`},

	// Leaders log a new kind of entry.
	{"replica/replica.go", `r.member.Tick,`, `$0 func() {
		active := r.core.Node.Map().Active.Formats()
		if active.Release == "next" && r.core.Raft.Leading() && r.core.Host.Rand()%16 == 0 { r.core.Raft.Propose([]byte{active.LastEntry}) }
	},`},
	{"replica/machine.go", `import \(`, `$0 next_ "example.com/velocity/internal/model/version"`},
	{"replica/machine.go", `case kind == entry.Backfill:`, `case kind == next_.Newest().LastEntry: next_.Used("entry"); $0`},

	// Runs end in a new version.
	{"counters/runs/writer.go", `\bmagic\.\.\.`, `activeMagic()...`},
	{"counters/runs/run.go", `(string\(\w+\[[^]]*\]\)) != magic`, `($1 != magic && $1 != nextMagic)`},
	{"counters/runs/run.go", `import \(`, `$0 next_ "example.com/velocity/internal/model/version"`},
	{"counters/runs/run.go", `\z`, `
		var nextMagic = "VRN" + string(next_.Newest().Run)

		func activeMagic() string {
			if !next_.Finished.Load() {
				return magic
			}
			next_.Used("run")
			return nextMagic
		}`},
}

// buildNextRelease returns the path of a binary with those changes.
func buildNextRelease(t *testing.T) string {
	dir, changed := t.TempDir(), map[string]string{}
	for i, change := range nextRelease {
		path := must.Get(filepath.Abs(filepath.Join("../..", change.file)))
		source, pattern := must.Get(os.ReadFile(cmp.Or(changed[path], path))), regexp.MustCompile(change.pattern)
		if !pattern.Match(source) {
			t.Fatalf("%s no longer has %s; fit nextRelease to it", change.file, pattern)
		}
		changed[path] = filepath.Join(dir, fmt.Sprint(i))
		must.Succeed(t, os.WriteFile(changed[path], pattern.ReplaceAll(source, []byte(change.replacement)), 0o600))
	}
	needs.FullRun(t)
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "velocity")
	must.Succeed(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": changed})), 0o600))
	must.Succeed(t, devtest.Build("", binary, "-overlay", overlay))
	return binary
}
