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
	if r.restore(source, source); !source.Map.Features.Feature("recent").Whole(r.now()) {
		t.Error("the snapshot's own feature has a gap in its history")
	}
	if r.apply(source, longer); source.Map.Features.Feature("auths").Whole(r.now()) && !idsOf(source)[old] {
		t.Error("the longer feature is whole without an event that the restore left out")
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
	if r.restore(source, source); len(idsOf(source)) != 14 || !source.Map.Features.Feature("auths").Whole(r.now()) || r.isOK(source, "auths") {
		t.Errorf("the cluster has %d events of 14, or its only gap isn't that of the lost round", len(idsOf(source)))
	}
}
