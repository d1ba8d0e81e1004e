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

// whenIdle returns the definitions once the cluster has replaced every misfit that it can at a time.
func whenIdle(t *testing.T, s *feature.Set, at int64) *feature.Set {
	t.Helper()
	for range feature.MaxGroups {
		next := feature.MisfitsOf(s).Replacing(at)
		if next == nil {
			return s
		}
		for s = next; s.Backfilling; {
			s = s.Backfilled(0, at)
		}
	}
	t.Fatal("the regrouping never ends")
	return nil
}

func TestTheRoundsOfADropGoOnAfterAnAddition(t *testing.T) {
	for _, keys := range []int{41, 52, 63} {
		replacing := evolve(t, onKeys(t, 40, "1h", "30d"), onKeys(t, 40, "1h")).Backfilled(0, now)
		wanted := onKeys(t, min(keys, 52), "1h")
		got := settled(t, replacing, evolve(t, replacing, wanted), 0)
		if wanted = onKeys(t, keys, "1h"); keys > 52 {
			got = settled(t, got, evolve(t, got, wanted), 0)
		}
		if got = whenIdle(t, got, now); got.Retention() != wanted.Retention() {
			t.Errorf("with %d keys, the log keeps %s", keys, feature.FormatEachUnit(got.Retention()))
		}
	}
}

func TestKnownBugADropShortensNothingWhileEverySlotIsTaken(t *testing.T) {
	var short, long []string
	for i := range feature.MaxGroups {
		rule := fmt.Sprintf("events: [auth], by: [%c, %c], window: ", 'a'+i/8, 's'+i%8)
		short, long = append(short, fmt.Sprintf("name: s%d, %s1h", i, rule)), append(long, fmt.Sprintf("name: l%d, %s30d", i, rule))
	}
	before, wanted := file(t, manyFields, append(long, short...)...), file(t, manyFields, short...)
	var tooLong error
	if got := whenIdle(t, settled(t, wanted, evolve(t, before, wanted), 0), now); got.Retention() != wanted.Retention() {
		tooLong = fmt.Errorf("the log keeps %s", feature.FormatEachUnit(got.Retention()))
	}
	knownbug.Shows(t, "no group can be replaced while all 64 are in use", tooLong, "keeps 62d")
}
