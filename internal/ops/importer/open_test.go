package importer

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/knownbug"
)

// restoreAround backs up a cluster, has something happen to it, and restores the backup into another.
func restoreAround(t *testing.T, meanwhile func(source *historytest.Cluster)) (source, restored *historytest.Cluster) {
	t.Helper()
	source, restored = startWithRows(t, 1), historytest.Start(t, "secret")
	backup := exported(t, source, export.Options{})
	meanwhile(source)
	if _, err := Run(t.Context(), optionsFor(t, restored, backup)); err != nil {
		t.Fatal(err)
	}
	return source, restored
}

func TestLimitARestoreFromAnEarlierBackupUndoesAnErasure(t *testing.T) {
	t.Parallel()
	source, restored := restoreAround(t, func(source *historytest.Cluster) {
		source.Map.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{Mark: event.Hash{Hi: 1}, At: time.Now().UnixMilli()})))
	})
	var broken error
	if restored.Map.Tombstones.Len() < source.Map.Tombstones.Len() {
		broken = errors.New("the restored cluster has the events, and not the tombstone")
	}
	knownbug.Limit(t, "a restore undoes the erasures since its backup", broken, "not the tombstone")
}

func TestLimitARestoredClusterCannotFlagWhatItsSourceTakesLater(t *testing.T) {
	t.Parallel()
	source, restored := restoreAround(t, func(*historytest.Cluster) {})
	source.Ahead = time.Hour
	later := time.Now().Add(source.Ahead)
	o := optionsFor(t, source, "id,type,time,card\nlater,auth,"+later.Format(time.RFC3339)+",c\n")
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != 1 {
		t.Fatalf("got %+v, %v", report, err)
	}
	var broken error
	if restored.Map.Features.Feature("card_auths_1m").Whole(later.UnixMilli() + feature.Second) {
		broken = errors.New("the restored cluster calls a window whole that lacks its source's event")
	}
	knownbug.Limit(t, "a restored cluster lacks what its source takes after the restore", broken, "calls a window whole")
}
