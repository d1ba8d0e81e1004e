package event_test

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestACarriedCopyAndItsOriginalDoNotIncludeEachOther(t *testing.T) {
	original, carried := event.Row{Flags: event.Home}, event.Row{Flags: event.Home}
	must.Succeed(t, original.Event.Decode(new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{ID: "a", Time: 1})))
	must.Succeed(t, carried.Event.Decode(original.Event.AppendCarried(nil, original.Event.Present(), event.CarriedPrefix)))
	if original.Includes(&carried) || carried.Includes(&original) || !carried.Includes(&carried) || !original.Includes(&original) {
		t.Error("a shard that takes over both would keep only one, or would keep each repeat")
	}
}
