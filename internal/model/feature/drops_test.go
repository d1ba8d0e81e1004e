package feature_test

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAnAdditionThatIsUndoneKeepsTheLogLong(t *testing.T) {
	wanted := file(t, fields, count)
	undone := evolve(t, evolve(t, wanted, file(t, fields, count, card30d)), wanted)
	var broken error
	if got := settled(t, wanted, undone, 0).Retention(); got != wanted.Retention() {
		broken = fmt.Errorf("the log is kept for %s", feature.FormatEachUnit(got))
	}
	knownbug.Shows(t, "a feature that is dropped during its backfill keeps the log long", broken)
}

func TestKnownBugDroppingTheLongestFeatureTakesMoreRoom(t *testing.T) {
	before := file(t, fields, count, card30d)
	var broken error
	if dropping := evolve(t, before, file(t, fields, count)); len(dropping.Families) > len(before.Families) {
		broken = fmt.Errorf("it takes %d groups in place of %d", len(dropping.Families), len(before.Families))
	}
	knownbug.Shows(t, "a drop counts against the limits on definitions", broken)
}
