package record

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestCopiesAgreeUnlessATimeAKeyOrAnOperandDiffers(t *testing.T) {
	const card, amount, country, outcome = 0, 1, 2, 3
	const now, erasedCard = 1_767_225_600_000, 9
	hasher := event.NewHasher([]byte("test"))
	defs := must.Get(feature.New([]feature.Field{
		{Name: "card", Type: feature.Key}, {Name: "amount", Type: feature.Integer},
		{Name: "country", Type: feature.Label}, {Name: "outcome", Type: feature.Label},
	}, []*feature.Feature{{
		Name: "spend", Events: []string{"auth"}, By: []string{"card", "country"}, Window: feature.Day, Bucket: feature.Hour,
		Kind: feature.Sum, Of: "amount", Where: []feature.Filter{{Field: "outcome", Values: []string{"approved"}}},
	}}, feature.Day))
	tombstones := event.Tombstone{Mark: hasher.Marker().Mark(event.Hash{Hi: erasedCard}), At: now}.Append(nil)
	rules := NewRules(defs, event.NewErasures(hasher.Marker(), tombstones, defs.ForTombstones()), hasher.Marker())

	type fields struct { // a zero is absent
		late, card, amount int64
		country, outcome   string
	}
	rowOf := func(f fields) *event.Row {
		var b event.Builder
		if f.card != 0 {
			b.SetIdentifier(card, event.Hash{Hi: uint64(f.card)})
		}
		if f.amount != 0 {
			b.SetInteger(amount, f.amount)
		}
		for field, label := range map[uint8]string{country: f.country, outcome: f.outcome} {
			if label != "" {
				b.SetLabel(field, label)
			}
		}
		row := new(event.Row)
		must.Succeed(t, row.Event.Decode(b.Append(nil, hasher, event.Head{ID: "1", Time: now + f.late, Version: 1})))
		return row
	}
	for _, c := range []struct {
		a, b  fields
		agree bool
	}{
		{fields{card: 1, amount: 5, country: "DE"}, fields{card: 1, amount: 5, country: "DE", outcome: "approved"}, true},
		{fields{card: 1, outcome: "declined"}, fields{card: 1, outcome: "approved"}, true},
		{fields{card: 1, country: "DE"}, fields{card: 1, amount: 5}, true},
		{fields{card: 1}, fields{card: 1, late: 1}, false},
		{fields{card: 1}, fields{card: 2}, false},
		{fields{card: 1, amount: 5}, fields{card: 1, amount: 6}, false},
		{fields{card: 1, country: "DE"}, fields{card: 1, country: "FR"}, false},
		{fields{card: erasedCard, amount: 5}, fields{amount: 5}, false},
	} {
		if a, b := rowOf(c.a), rowOf(c.b); rules.Agree(a, b) != c.agree || rules.Agree(b, a) != c.agree {
			t.Errorf("%+v and %+v: want %v", c.a, c.b, c.agree)
		}
	}
}
