package event

import (
	"bytes"
	"strings"
	"testing"
)

func sample(head Head, amount int64) []byte {
	hasher := NewHasher([]byte("secret"))
	var b Builder
	b.SetLabel(9, "GB")
	b.SetIdentifier(63, hasher.Identifier([]byte("card")))
	b.SetInteger(2, amount)
	b.SetIdentifier(0, hasher.Identifier([]byte("device")))
	return b.Append(nil, hasher, head)
}

func decode(t *testing.T, raw []byte) *Event {
	t.Helper()
	e := new(Event)
	if err := e.Decode(raw); err != nil {
		t.Fatal(err)
	}
	return e
}

func TestAnEventDecodesToWhatWasBuilt(t *testing.T) {
	e := decode(t, sample(Head{ID: "auth-1", Type: 3, Time: -5, Version: 300}, -1299))
	card := NewHasher([]byte("secret")).Identifier([]byte("card"))
	if string(e.ID()) != "auth-1" || e.Type != 3 || e.Time != -5 || e.Version != 300 ||
		e.Identifier(63) != card || e.Integer(2) != -1299 || string(e.Label(9)) != "GB" {
		t.Errorf("%+v", e)
	}
}

func TestTheDefinitionsVersionIsNoPartOfTheContent(t *testing.T) {
	original := decode(t, sample(Head{ID: "a", Time: 1, Version: 1}, 5)).Content()
	for _, head := range []Head{{ID: "a", Time: 1, Version: 2}, {ID: "a", Time: 1, Version: 300}} { // of one byte and of two
		if other := decode(t, sample(head, 5)); !bytes.Equal(other.Content(), original) {
			t.Errorf("version %d changed the content", other.Version)
		}
	}
	for _, raw := range [][]byte{
		sample(Head{ID: "a", Time: 2, Version: 1}, 5), sample(Head{ID: "a", Time: 1, Version: 1}, 6), sample(Head{ID: "a", Time: 1, Type: 1, Version: 1}, 5),
	} {
		if other := decode(t, raw); bytes.Equal(other.Content(), original) {
			t.Errorf("%+v has the same content", other)
		}
	}
}

func TestEveryCutOfAnEventIsRefused(t *testing.T) {
	raw := sample(Head{ID: "a"}, 1)
	for size := range raw {
		if new(Event).Decode(raw[:size]) == nil {
			t.Errorf("%d of %d bytes decoded", size, len(raw))
		}
	}
}

func TestASlimRowOfAnyLengthHoldsTheSlimEvent(t *testing.T) {
	for size := range 200 {
		var b Builder
		b.SetLabel(1, strings.Repeat("x", size))
		b.SetInteger(2, 5)
		e := decode(t, b.Append(nil, NewHasher(nil), Head{ID: "a"}))
		got, want := AppendSlimRow([]byte("rows"), 1<<9, e, 1<<1), AppendRow([]byte("rows"), 0, 1<<9, e.AppendSlim(nil, 1<<1))
		if !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	}
}

func FuzzRows(f *testing.F) {
	row := AppendRow(nil, Home|Forward, 0b101, sample(Head{ID: "a"}, 1))
	f.Add(bytes.Repeat(row, 2), uint64(1<<63|1<<9))
	f.Fuzz(func(t *testing.T, data []byte, keep uint64) {
		var first Row
		id, peeked, peekErr := PeekID(data)
		if size, err := first.Decode(data); err == nil && (peekErr != nil || peeked != size || id != first.Event.Copy.ID()) {
			t.Fatalf("a peek at a row of %d bytes gave %v, %d, %v", size, id, peeked, peekErr)
		}
		_ = EachRow(data, func(row *Row) error {
			e := &row.Event
			slim := decode(t, e.AppendSlim(nil, FieldMask(keep)))
			if slim.Copy != e.Copy && !e.HasChecksum() || slim.Copy.ID() != e.Copy.ID() || slim.HasChecksum() ||
				slim.Time != e.Time || slim.Present() != e.Present()&FieldMask(keep) || len(slim.ID()) != 0 {
				t.Fatalf("%+v became %+v", e, slim)
			}
			for m := slim.Present(); m != 0; m &= m - 1 {
				if slim.Digest(m.first()) != e.Digest(m.first()) {
					t.Fatalf("field %d changed", m.first())
				}
			}
			return nil
		})
	})
}
