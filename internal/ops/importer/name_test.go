package importer

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestACopyOfItsFileEndsAKilledRestoreOfAnyRelease(t *testing.T) {
	t.Parallel()
	part := strings.SplitAfter(exported(t, startWithRows(t, 4), export.Options{}), "\n")[0]
	for _, byEarlierRelease := range []bool{false, true} {
		c := historytest.Start(t, "secret")
		killed := whileRestoring(t, c, optionsFor(t, c, part)).Features
		if byEarlierRelease {
			restores := killed.Restores
			restores.Restoring = []uint64{0x9e3779b97f4a7c15}
			killed = killed.WithRestores(restores)
		}
		c.EditMap(func(m *cluster.Map) { m.Features = killed })
		must.Get(Run(t.Context(), optionsFor(t, c, part)))
		if !minuteIsWholeTomorrow(c.Map) || complete(t, c) == nil {
			t.Errorf("begun by an earlier release: %t. The gap has an end: %t", byEarlierRelease, minuteIsWholeTomorrow(c.Map))
		}
	}
}
