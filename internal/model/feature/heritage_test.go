package feature_test

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// undoneAndRedone returns lean definitions that a risk has abandoned, and later ones with the same names under other numbers.
func undoneAndRedone(t *testing.T) (abandoned, later *feature.Set) {
	t.Helper()
	file := func(fields, features string) *feature.Set {
		return must.Get(featurefile.Parse("test", []byte("retention: lean\nfields: {card: key"+fields+"}\nfeatures: [{"+yearly+"}"+features+"]")))
	}
	const logins = ", {name: logins, events: [login], by: [phone], window: 300d}"
	const visits = ", {name: visits, events: [visit], by: [account], window: 1d}"
	first := file("", "")
	return evolve(t, first, file(", phone: key, account: key", logins+visits)), evolve(t, first.Reissued(now), file(", account: key, phone: key", visits+logins))
}

var heritageHasher = event.NewHasher([]byte("secret"))

// storedUnder returns an event whose three identifiers are their fields' names.
func storedUnder(t *testing.T, defs *feature.Set, typeName string) *event.Event {
	t.Helper()
	b, e := new(event.Builder), new(event.Event)
	for number, field := range defs.Fields {
		b.SetIdentifier(uint8(number), heritageHasher.Identifier([]byte(field.Name)))
	}
	eventType, _ := defs.TypeNumber(typeName)
	must.Succeed(t, e.Decode(b.Append(nil, heritageHasher, event.Head{ID: "id", Time: 1, Type: eventType, Version: defs.Version})))
	return e
}

func TestAnAbandonedEventIsPrunedByItsNames(t *testing.T) {
	abandoned, later := undoneAndRedone(t)
	heritage, retention := later.Heritage([]feature.Undone{abandoned.UndoneAfter(0)}), feature.RetentionOf(later)
	for _, name := range []string{"login", "visit"} {
		for _, days := range []int64{1, 3, 100, 400, 700} {
			want, got := storedUnder(t, later, name), storedUnder(t, abandoned, name)
			wantKept, kept := retention.Prune(want, days*feature.Day), heritage.Prune(retention, got, days*feature.Day)
			if heritage.Inherit(got); kept != wantKept || kept && got.Present() != want.Present() {
				t.Errorf("after %d days, a %s is kept: %v, with the fields %b; want %v and %b", days, name, kept, got.Present(), wantKept, want.Present())
			}
		}
	}
}

func TestAnErasureReachesAnAbandonedFieldWhoseNameIsUnknown(t *testing.T) {
	abandoned, later := undoneAndRedone(t)
	marker, list := heritageHasher.Marker(), event.TombstoneList{}
	for _, value := range []string{"phone", "card"} {
		list = list.With(event.Tombstone{Mark: marker.MarkIn("phone", heritageHasher.Identifier([]byte(value))), At: 1})
	}
	e := storedUnder(t, abandoned, "login")
	if event.NewErasures(marker, list, later.Heritage(nil).ForTombstones()).Scrub(e); e.Present() != 0b101 {
		t.Errorf("the fields %b are left, want the card and the account", e.Present())
	}
}
