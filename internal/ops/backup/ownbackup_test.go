package backup

import "testing"

func TestAnOwnBackupLeavesAGapForWhatASnapshotsFeaturesDoNotKeep(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour))
	goBack, longer := source.Snapshot(), definitionsOf("", authsOfAnHour, authsOfAMonth)
	r.apply(source, longer)
	old := r.send("auth", 0)
	r.wait(3 * day)
	source.backUp()
	goBack()
	if r.restore(source, source); !r.isOK(source, "recent") {
		t.Error("the snapshot's own feature is flagged")
	}
	if r.apply(source, longer); r.isOK(source, "auths") && !idsOf(source)[old] {
		t.Error("the longer feature is ok without an event that the restore left out")
	}
}

func TestAnOwnBackupOfTheLastReleaseBringsBackWhatARollbackLost(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAMonth))
	goBack := source.Snapshot()
	source.record(5, 0)
	source.backUp()
	source.rewriteAsRelease4()
	goBack()
	source.record(9, 0)
	if r.restore(source, source); len(idsOf(source)) != 14 || !r.isOK(source, "auths") {
		t.Errorf("the cluster has %d events of 14, or is flagged", len(idsOf(source)))
	}
}
