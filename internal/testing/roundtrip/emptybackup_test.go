package roundtrip

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnEmptyBackupIsNeverRestoredWithoutItsGap(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	features := writeFile(t, filepath.Join(dir, "features.yaml"), []byte(lostFeatures))
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Features: features}).Nodes[0]
	backup := filepath.Join(dir, "backup.jsonl")
	velocity(t, node, "export", "events", "-o", backup)

	for _, file := range []string{backup, "-"} {
		if result := devtest.Run(t, "import", file, "--addr", node.Addr); result.Code != 1 || !strings.Contains(result.Stderr, "--empty backup") {
			t.Errorf("importing %s gave %+v", file, result)
		}
	}
	velocity(t, node, "import", "--empty", "skip", backup)
	velocity(t, node, "import", writeFile(t, filepath.Join(dir, "header.csv"), []byte("id,type,time,card\n")))
	velocity(t, node, "import", backup, writeFile(t, filepath.Join(dir, "part.csv"), []byte("id,type,time\na,auth,2001-10-01T00:00:00Z\n")))
	expectHour(t, "after imports that were no restore", node, "0")

	velocity(t, node, "import", "--empty", "backup", backup)
	expectHour(t, "after the restore", node, "backfilling")
}
