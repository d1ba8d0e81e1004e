package export

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestDeduperPassesEachCopyOnceWithinItsLimit(t *testing.T) {
	const copies, limit = 3000, 20 // two levels of temporary files
	hasher, emitted := event.NewHasher(nil), map[string]int{}
	var d *deduper
	d = newDeduper(limit, func(e *event.Event) error {
		emitted[string(e.Bytes())]++
		if len(d.seen) > limit {
			t.Fatalf("%d copies are in memory", len(d.seen))
		}
		return nil
	})
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(3 * copies) {
		var e event.Event
		head := event.Head{ID: strconv.Itoa(n % copies / 2), Time: int64(n % 2)} // two copies of each id
		if err := e.Decode(new(event.Builder).Append(nil, hasher, head)); err != nil {
			t.Fatal(err)
		}
		if err := d.add(&e); err != nil {
			t.Fatal(err)
		}
	}
	if err := d.finish(); err != nil || len(emitted) != copies {
		t.Fatalf("%d of %d copies came out: %v", len(emitted), copies, err)
	}
	for id, times := range emitted {
		if times != 1 {
			t.Fatalf("%x came out %d times", id, times)
		}
	}
}

func TestACarriedCopyDoesNotStandForItsOriginal(t *testing.T) {
	var original, carried event.Event
	must.Succeed(t, original.Decode(new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{ID: "a", Time: 1})))
	must.Succeed(t, carried.Decode(original.AppendCarried(nil, original.Present(), event.CarriedPrefix, nil)))
	for _, earliest := range []bool{false, true} {
		var ids []string
		d := newDeduper(copiesInMemory, func(e *event.Event) error {
			ids = append(ids, string(e.ID()))
			return nil
		})
		d.earliest = earliest
		must.Succeed(t, errors.Join(d.add(&carried), d.add(&original), d.add(&carried), d.finish()))
		if want := []string{string(carried.ID()), "a"}; !slices.Equal(ids, want) {
			t.Errorf("got %q, not %q", ids, want)
		}
	}
}
