package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnOutdatedFeatureFileCannotUndoALaterEdit(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	addr, path := "--addr="+c.Nodes[0].Addr, filepath.Join(t.TempDir(), "features.yaml")
	shown := expect(t, 0, "card_auths_1h", "features", "show", addr).Stdout
	var version uint32
	must.Get(fmt.Sscanf(shown, "# version: %d\n", &version))
	apply := func(text string, code int, output string) {
		t.Helper()
		must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
		expect(t, code, output, "features", "apply", path, "--yes", fmt.Sprint("--if-version=", version), addr)
	}
	apply(shown, 0, "has these features already")
	apply(shown+"  - {name: added, events: [auth], by: [card], window: 2h}\n", 0, "Applied.")
	apply(shown, exitFailed, fmt.Sprintf("not %d; redo your edit", version))

	// The cluster itself refuses, without the command's own check.
	if _, err := c.Admin.ApplyFeaturesIf(t.Context(), version, []byte(shown), true); !errors.Is(err, control.ErrRefused) {
		t.Errorf("an outdated file gave %v", err)
	}
	listing := must.Get(c.Admin.ListFeatures(t.Context()))
	if listing.Version == version || !strings.Contains(listing.File, `"added"`) || listing.Features[len(listing.Features)-1].Name != "added" {
		t.Errorf("after the edit, the listing is %+v", listing)
	}
	expect(t, exitUsage, "if-version", "features", "apply", path, "--if-version=latest", addr)
}
