package schedule_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/faulttest"
	"example.com/velocity/internal/tools/faulttest/check"
	"example.com/velocity/internal/tools/faulttest/rules"
)

var (
	seed   = flag.Uint64("seed", 1, "of the faults and the requests")
	binary = flag.String("binary", "", "a velocity with the build tag powercut, to test in place of this one")
	keep   = flag.String("keep", "", "a folder in which to leave the records, logs and data")
)

func TestPowerCutsAndOperatorsChangesKeepEveryPromise(t *testing.T) {
	needs.FullRun(t)
	program := *binary
	if program == "" {
		program = filepath.Join(t.TempDir(), "velocity")
		if err := devtest.Build("", program, "-tags", "powercut"); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir()) // where imports note how far they have come
	for name, o := range map[string]faulttest.Options{
		"one shard":  {Nodes: 3, Shards: 1, Faults: []string{"power", "power-all", "power-and-disk", "features", "erase", "shards"}},
		"two shards": {Nodes: 4, Shards: 2, Faults: []string{"power-all", "features", "erase", "import", "replace"}},
		"six nodes":  {Nodes: 6, Faults: []string{"retire-first"}},
		// An import goes by times alone, so the one after an accepted risk could bring back an erased identifier.
		"lost disks": {Nodes: 4, Shards: 2, Faults: []string{"power-and-disk", "accept-risk", "shards"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o.Traffic = faulttest.Traffic{Seed: *seed, Rate: 200, Features: rules.Default}
			o.Binary, o.Dir, o.Seats, o.Hold, o.Progress = program, t.TempDir(), 3, 400*time.Millisecond, t.Output()
			if *keep != "" {
				o.Dir = filepath.Join(*keep, filepath.Base(t.Name()))
				must.Succeed(t, os.Mkdir(o.Dir, 0o700))
			}
			rec, err := faulttest.Run(t.Context(), o)
			if rec == nil {
				t.Fatal(err)
			}
			must.Succeed(t, rec.Save(filepath.Join(o.Dir, "record.jsonl")))
			report := must.Get(check.Record(rec))
			if t.Log(report); err != nil || len(report.Broken()) > 0 {
				t.Errorf("the run ended with %v, and broke %q", err, report.Broken())
			}
		})
	}
}
