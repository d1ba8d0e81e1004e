package kafka

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/velocity/internal/model/region"
)

// The group consumes 1,000 records a second for a month, so an offset tells when it was consumed.
func TestATrailLeadsBackFarEnoughAndStaysShort(t *testing.T) {
	t.Parallel()
	const start, month = int64(1_800_000_000_000), int64(30 * 24 * 3600_000)
	random := rand.New(rand.NewPCG(1, 2))
	var kept trail
	for elapsed := int64(0); elapsed < month; elapsed += 1000 {
		kept.reach(start+elapsed, elapsed, 0)
		if elapsed == 0 || random.IntN(1000) > 0 {
			continue
		}
		since := elapsed - random.Int64N(1+elapsed>>random.IntN(30))
		first, sure := kept.firstInDoubt(start + since)
		if needed := elapsed - since + region.ClocksAgree + 2000; !sure || first > since || elapsed-first > 2*needed {
			t.Fatalf("at %d, the records since %d begin at %d (sure: %t)", elapsed, since, first, sure)
		}
		if text := kept.String(); len(text) > 400 || !reflect.DeepEqual(parseTrail(text), &kept) {
			t.Fatalf("%+v is stored as %q", kept, text)
		}
	}
}

func TestATrailThatBeginsAfterABreakIsNotSure(t *testing.T) {
	t.Parallel()
	var kept trail
	kept.reach(50_000, 7, 0)
	kept.reach(60_000, 9, 0)
	if first, sure := kept.firstInDoubt(40_000); first != 7 || sure {
		t.Errorf("it leads back to %d (sure: %t)", first, sure)
	}
}
