package compat

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestTheLastReleasePassesOverNoConditionAndNoHash(t *testing.T) {
	t.Parallel()
	last, own := devtest.LastRelease.Binary(t), devtest.Binary(t)
	s := openShop(t, devcluster.Options{Binary: last, Shards: 2}, false)
	s.underLoad(func() { s.roll(own, s.Nodes[0]) })
	before := must.Get(s.Admin.ListFeatures(t.Context()))
	edited := []byte(before.File + strings.TrimPrefix(pairFeatures, "\n"))
	for _, n := range s.Nodes {
		if _, err := admin.NewClient(n.Addr, nil, "").ApplyFeaturesIf(t.Context(), before.Version+1, edited, true); err == nil {
			t.Errorf("%s took a file of another version", n.Name)
		}
	}
	mixed := admin.EraseRequest{Fields: admin.Fields{"email": "a@example.com"}, Hashes: admin.Hashes{"card": strings.Repeat("0", 24)}}
	if _, err := admin.NewClient(s.Nodes[1].Addr, nil, "").Erase(t.Context(), mixed); err == nil {
		t.Error("a node of the last release confirmed the erasure of a hash")
	}
	apply := []string{"features", "apply", writeFile(t, filepath.Join(t.TempDir(), "edited.yaml"), edited), fmt.Sprint("--if-version=", before.Version)}
	for _, command := range [][]string{apply, {"explain", "--event=e", "card=c"}} {
		if output, err := s.try(own, command...); err == nil || !strings.Contains(string(output), "upgrade finish") {
			t.Errorf("before the upgrade is finished, %q gives %v: %s", command, err, output)
		}
	}
	s.underLoad(func() { s.roll(own, s.Nodes[1:]...) })
	s.command(own, "upgrade", "finish")
	s.command(own, apply...)
}
