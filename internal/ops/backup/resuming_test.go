package backup

import (
	"context"
	"testing"
)

func TestAnInterruptedRestoreNotesTheOldEventsThatItLeftOut(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 2)
	source, standby := r.sites[0], r.sites[1]
	source.record(1, 70*day) // which the source's log has yet to let go
	for range 3 {
		source.record(1, 0)
		source.backUp()
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	first := Restore{Options: source.options(standby.Cluster), Hasher: standby.Hasher, waveParts: 1}
	first.Progress = func(Report) { interrupt() }
	if _, _, err := first.Run(ctx); err == nil {
		t.Fatal("the restore ended in one wave")
	}
	r.follow()
	r.expectAfterSwitch(standby, "card_auths_30d", 3)
	if r.addFeature("", "window: 90d, by: card", 0); r.isOK(standby, "added") {
		t.Error("a longer window is whole without the event that was left out")
	}
}
