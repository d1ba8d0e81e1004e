package importer

import (
	"context"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestARestoredExportIsFlaggedUntilItsErasuresAreInEffect(t *testing.T) {
	t.Parallel()
	source, c := startWithRows(t, 3), historytest.Start(t, "secret")
	tombstone := event.Tombstone{Mark: source.Hasher.Marker().Mark(source.Hasher.Identifier([]byte("erased"))), At: source.Now()}
	source.EditMap(func(m *cluster.Map) { m.SetTombstones(m.Tombstones.With(tombstone.Append(nil))) })
	o, asked := optionsFor(t, c, exported(t, source, export.Options{})), 0
	o.Complete = true
	o.Erasures = func(_ context.Context, _ string, stored int) (bool, error) {
		if asked++; stored != 1 || !waits(t, c) {
			t.Errorf("it waits for %d erasures, or is ok already", stored)
		}
		return asked == 3, nil
	}
	if must.Get(Run(t.Context(), o)); asked != 3 || waits(t, c) {
		t.Errorf("it has asked %d times, or is still flagged", asked)
	}
}
