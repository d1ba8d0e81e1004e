package roundtrip

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnExportHasEveryCopyOfOneID(t *testing.T) {
	t.Parallel()
	const copies = 300_000 // about ten pairs of them agree on any 32-bit checksum
	node := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 1}).Nodes[0]
	rows, now := []byte("id,type,time,card,amount\n"), time.Now().UTC().Format(time.RFC3339)
	for i := range copies {
		rows = fmt.Appendf(rows, "0,auth,%s,c%d,%[2]d\n", now, i)
	}
	velocity(t, node, "import", writeFile(t, filepath.Join(t.TempDir(), "copies.csv"), rows))
	if got := len(exportedEvents(t, node)); got != copies {
		t.Errorf("the export has %d of %d copies", got, copies)
	}
}
