package event

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// withCard returns one call's event, which differs from the others by its card alone.
func withCard(hasher *Hasher, card string) []byte {
	var b Builder
	b.SetIdentifier(0, hasher.Identifier([]byte(card)))
	b.SetInteger(1, 1299)
	return b.Append(nil, hasher, Head{ID: "order", Time: 100})
}

func TestAScrubbedEventConfirmsNoGuessAtItsIdentifier(t *testing.T) {
	hasher := NewHasher([]byte("secret"))
	for name, mark := range map[string]func(raw []byte){
		"an import": func([]byte) {},
		"a call":    NewCall(7<<33 | 9).Mark,
		"an earlier release": func(raw []byte) {
			binary.LittleEndian.PutUint32(raw[variantAt:], sipKey{}.hash(raw).Lo)
			raw[senderAt] = 7
		},
	} {
		remains := func(card string) (scrubbed, slim []byte) {
			raw := withCard(hasher, card)
			mark(raw)
			e := decode(t, raw)
			list := TombstoneList{}.With(Tombstone{hasher.Marker().Mark(e.Identifier(0)), 200})
			return NewErasures(hasher.Marker(), list, Declared{Names: []string{"card", "amount"}}).Scrubbed(e), e.AppendSlim(nil, 1<<1)
		}
		scrubbed, slim := remains("4242")
		if otherScrubbed, otherSlim := remains("4243"); scrubbed == nil || !bytes.Equal(scrubbed, otherScrubbed) || !bytes.Equal(slim, otherSlim) {
			t.Errorf("%s: one card leaves %x and %x, and another %x and %x", name, scrubbed, slim, otherScrubbed, otherSlim)
		}
	}
}

func TestARowIncludesOnlyItsOwnCallsCopyWhetherScrubbedOrNot(t *testing.T) {
	rowOf := func(c Call, drop FieldMask) *Row {
		raw := withCard(NewHasher(nil), "4242")
		c.Mark(raw)
		row := &Row{Event: *decode(t, raw)}
		row.Event.Drop(drop)
		return row
	}
	whole, scrubbed := rowOf(Call{7, 9}, 0), rowOf(Call{7, 9}, 1<<0)
	if !whole.Includes(scrubbed) || !scrubbed.Includes(whole) {
		t.Error("scrubbing made it another call's copy")
	}
	if whole.Includes(rowOf(Call{7, 10}, 0)) || whole.Includes(rowOf(Call{8, 9}, 0)) || rowOf(Call{7, 0}, 0).Includes(rowOf(Call{7, 0}, 0)) {
		t.Error("a part of a call's marks was taken for the whole")
	}
}

func TestAnImportedRowIncludesOnlyAnEqualOne(t *testing.T) {
	rowOf := func(card string, groups GroupMask) *Row {
		return &Row{Groups: groups, Event: *decode(t, withCard(NewHasher(nil), card))}
	}
	row := rowOf("4242", 1)
	if !row.Includes(rowOf("4242", 1)) || row.Includes(rowOf("4243", 1)) || row.Includes(rowOf("4242", 3)) {
		t.Error("an imported row should include its equal, and none with another value or more groups")
	}
}
