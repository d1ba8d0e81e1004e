package event_test

import (
	"bytes"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestACarriedCopyAndItsOriginalDoNotIncludeEachOther(t *testing.T) {
	original, carried := event.Row{Flags: event.Home}, event.Row{Flags: event.Home}
	must.Succeed(t, original.Event.Decode(new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{ID: "a", Time: 1})))
	must.Succeed(t, carried.Event.Decode(original.Event.AppendCarried(nil, original.Event.Present(), event.CarriedPrefix, nil)))
	if original.Includes(&carried) || carried.Includes(&original) || !carried.Includes(&carried) || !original.Includes(&original) {
		t.Error("a shard that takes over both would keep only one, or would keep each repeat")
	}
}

func TestACarriedCopyKeepsItsTagsAndItsHash(t *testing.T) {
	hasher, tags := event.NewHasher(nil), bytes.Repeat(event.Tag(0xbeef), 20)
	var original, tagged, untagged, slim event.Event
	must.Succeed(t, original.Decode(new(event.Builder).Append(nil, hasher, event.Head{ID: "a", Time: 1})))
	must.Succeed(t, tagged.Decode(original.AppendCarried(nil, 0, event.BoundPrefix, tags)))
	must.Succeed(t, untagged.Decode(original.AppendCarried(nil, 0, event.BoundPrefix, nil)))
	must.Succeed(t, slim.Decode(tagged.AppendSlim(nil, 0)))
	for _, e := range []*event.Event{&tagged, &slim} {
		if hasher.ID(e.ID()) != original.Copy.ID() || !bytes.Equal(e.Tags(), tags) || e.IsCarriedLike(&untagged) || e.CarriedAs() != event.BoundPrefix {
			t.Errorf("a copy has the id %s", e.ID())
		}
	}
	for _, end := range []string{"-", "-0000beeg", "00000beef", "-0000beef-"} {
		if _, isCarried := event.HashInCarriedID(string(untagged.ID()) + end); isCarried {
			t.Errorf("%q passes for tags", end)
		}
	}
}
