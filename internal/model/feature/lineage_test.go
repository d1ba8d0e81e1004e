package feature_test

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Two resumes go on from different maps, and each side has given the next field number to a field of its own.
func TestAFieldThatAnotherResumeDeclaredIsNotTakenForThisOnes(t *testing.T) {
	first := file(t, fields, count)
	withDevice := evolve(t, first, file(t, fields+", device: key", count))
	lostChange := evolve(t, withDevice, file(t, fields+", device: key", count, spend))
	withMerchant := evolve(t, first.Reissued(now), file(t, fields+", merchant: key", count))
	resumed := withDevice.Reissued(now + feature.Minute)
	resumed.Forks = resumed.ForksIn(withMerchant)

	number, _ := resumed.FieldNumber("device")
	keeps := func(defs *feature.Set, version uint32) bool {
		var b event.Builder
		b.SetIdentifier(number, event.Hash{Hi: 1})
		var e event.Event
		if err := e.Decode(b.Append(nil, event.NewHasher(nil), event.Head{ID: "a", Version: version})); err != nil {
			t.Fatal(err)
		}
		return defs.Inherit(&e) && e.Present()>>number&1 != 0
	}
	if keeps(resumed, withMerchant.Version) || !keeps(resumed, lostChange.Version) || !keeps(resumed, withDevice.Version) {
		t.Errorf("with the forks %+v, a merchant is taken for a device, or a device is lost", resumed.Forks)
	}
	if again := resumed.ForksIn(withMerchant); len(again) > 0 {
		t.Errorf("the shard would ask again, for %+v", again)
	}
	third := withDevice.Reissued(now + feature.Hour)
	if third.Forks = third.ForksIn(resumed); keeps(third, withMerchant.Version) {
		t.Errorf("a third resume forgot the fork: %+v", third.Forks)
	}
}
