package peer

import (
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/codec"
)

// frameOf encodes items of which each is a kind and a letter.
func frameOf(items ...any) (frame []byte) {
	parcel := Parcel{mapVersion: 7}
	for pair := range slices.Chunk(items, 2) {
		parcel.items = append(parcel.items, func(dst []byte) []byte { return append(dst, pair[0].(byte), byte(pair[1].(rune))) })
	}
	parcel.Encode(nil, func(encoded []byte) { frame = encoded })
	return frame
}

// spelling returns an inbox that adds each item's letter to a text.
func spelling(text *string) *Inbox {
	in := new(Inbox)
	for _, kind := range []byte{ShardItem, MapItem, RemindersItem} {
		in.Handle(kind, func(_ Sender, item codec.Reader) (func(), error) {
			letter := string(item.Rest())
			return func() { *text += letter }, nil
		})
	}
	return in
}

func TestRemindersAreHeededOnceAndOnlyAfterAnAwaitedMap(t *testing.T) {
	for awaiting, want := range map[bool]string{false: "RaMbc", true: "MRbc"} {
		var taken string
		frame, err := spelling(&taken).Decode(2, frameOf(RemindersItem, 'R', ShardItem, 'a', MapItem, 'M', ShardItem, 'b', ShardItem, 'c'))
		if err != nil || frame.From != (Sender{ID: 2, MapVersion: 7}) || len(frame.Maps()) != 1 {
			t.Fatalf("decoded %+v, with %v", frame, err)
		}
		if frame.Take(func() bool { return awaiting && !strings.Contains(taken, "M") }); taken != want {
			t.Errorf("took %s, want %s", taken, want)
		}
	}
}

func TestAnUnknownKindEndsItsFrame(t *testing.T) {
	for _, kind := range []byte{0, CallItem, endOfKinds} {
		var taken string
		frame, err := spelling(&taken).Decode(2, frameOf(ShardItem, 'a', kind, '?', ShardItem, 'b'))
		if frame.Take(func() bool { return false }); taken != "a" || err == nil {
			t.Errorf("with kind %d, took %q and got %v", kind, taken, err)
		}
	}
}
