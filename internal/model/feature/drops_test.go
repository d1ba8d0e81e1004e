package feature_test

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestAnAdditionThatIsUndoneLeavesTheLogShort(t *testing.T) {
	first := file(t, fields, count)
	for _, kept := range [][]string{{count}, {count, spend}} {
		wanted := file(t, fields, kept...)
		undone := evolve(t, evolve(t, first, file(t, fields, append(kept, card30d)...)), wanted)
		if got := settled(t, first, undone, 0); got.Retention() != wanted.Retention() || len(got.Groups) > len(kept) {
			t.Errorf("with %d features, the log is kept for %s, and there are %d groups", len(kept), feature.FormatEachUnit(got.Retention()), len(got.Groups))
		}
	}
}

// onKeys returns a feature for each of some windows, on each of some keys.
func onKeys(t *testing.T, keys int, windows ...string) *feature.Set {
	declared, features := "card: key", []string{}
	for key := range keys {
		declared += fmt.Sprintf(", k%d: key", key)
		for _, window := range windows {
			features = append(features, fmt.Sprintf("name: k%d_%s, events: [auth], by: [k%[1]d], window: %[2]s", key, window))
		}
	}
	return file(t, declared, features...)
}

func TestADropShortensTheLogInRoundsIfFewSlotsAreFree(t *testing.T) {
	for _, keys := range []int{32, 33, 40, 61, 62} {
		wanted := onKeys(t, keys, "1h")
		defs := evolve(t, onKeys(t, keys, "1h", "30d"), wanted)
		if got := settled(t, wanted, defs, 0); got.Retention() != wanted.Retention() || len(got.Groups) != keys {
			t.Errorf("%d keys have %d groups, and a log of %s", keys, len(got.Groups), feature.FormatEachUnit(got.Retention()))
		}
		for defs.Backfilling {
			next := defs.Backfilled(0, now)
			for _, group := range next.Groups {
				if former := defs.Group(group.Slot); former != nil && former.Since != group.Since {
					t.Fatalf("version %d uses slot %d again at once", next.Version, group.Slot)
				}
			}
			defs = next
		}
	}
}

func TestADropDoesNotSplitAGroupThatOnlySomeFeaturesCanLeave(t *testing.T) {
	wanted := onKeys(t, 1, "1h", "7d")
	if got := settled(t, wanted, evolve(t, onKeys(t, 1, "1h", "7d", "30d"), wanted), keptFrom); len(got.Groups) != 1 {
		t.Errorf("there are %d groups", len(got.Groups))
	}
}

func TestKnownBugAnAdditionEndsTheRoundsOfADrop(t *testing.T) {
	replacing := evolve(t, onKeys(t, 40, "1h", "30d"), onKeys(t, 40, "1h")).Backfilled(0, now)
	wanted := onKeys(t, 52, "1h")
	var tooLong error
	if got := settled(t, replacing, evolve(t, replacing, wanted), 0); got.Retention() != wanted.Retention() {
		tooLong = fmt.Errorf("the log keeps %s", feature.FormatEachUnit(got.Retention()))
	}
	knownbug.Shows(t, "an addition that takes all free slots ends the shortening of the log", tooLong, "keeps 62d")
}
