package jsonbody_test

import (
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

var hasher = event.NewHasher([]byte("test"))

// read returns the request for one field, whose value is given as JSON.
func read(t *testing.T, field, value string) *intake.Request {
	t.Helper()
	var r intake.Request
	query := must.Get(new(jsonbody.Decoder).Query([]byte(`{"fields": {"` + field + `": ` + value + `}}`)))
	if err := r.Read(featurefile.Reference(), hasher, query); err != nil {
		t.Fatal(err)
	}
	return &r
}

func TestAKeyDoesNotDependOnHowItsJSONWasWritten(t *testing.T) {
	card, _ := featurefile.Reference().FieldNumber("card")
	for written, want := range map[string]string{
		"\"tok/\x80\"":            "tok/\x80",
		"\"tok\\/\x80\"":          "tok/\x80",
		"\"\xc8\\\\\xe2\\u00e9\"": "\xc8\\\xe2é",
		`"é\ud83d\ude00é\n"`:      "é😀é\n",
		`"\ufffd"`:                "\ufffd",
		`-0`:                      "0",
		`-0.0`:                    "0",
		`"-0"`:                    "-0",
	} {
		var e event.Event
		if err := e.Decode(read(t, "card", written).Encoded); err != nil || !e.Identifiers.Has(card) ||
			e.Identifier(card) != hasher.Identifier([]byte(want)) {
			t.Errorf("%q was not hashed as %q: %v", written, want, err)
		}
	}
}

func TestHalfASurrogatePairIsABadValue(t *testing.T) {
	for _, field := range []string{"card", "email", "ip", "amount", "country"} {
		for _, value := range []string{`"tok\udc80"`, `"\ud83d"`, `"\ud83dé"`, `"\ud83d\u0041"`, `"\ude00\ud83d"`} {
			var e event.Event
			r := read(t, field, value)
			if err := e.Decode(r.Encoded); err != nil || e.Present() != 0 || len(r.Warnings) != 1 || r.Warnings[0].Field != field {
				t.Errorf("%s %s gave the fields %b and the warnings %v: %v", field, value, e.Present(), r.Warnings, err)
			}
		}
	}
}

func TestAKeyThatUsedToBeMendedIsFlaggedAfterAnUpgrade(t *testing.T) {
	defs := featurefile.Reference()
	defs.Respelled = 1_800_000_000_000
	for written, want := range map[string]bool{"\"tok\\/\x80\"": true, `-0`: true, "\"tok/\x80\"": false, `"tok\/\u00e9"`: false, `-0.0`: false} {
		var r intake.Request
		query := must.Get(new(jsonbody.Decoder).Query([]byte(`{"fields": {"card": ` + written + `}}`)))
		if err := r.Read(defs, hasher, query); err != nil || (r.Respelled() != 0) != want {
			t.Errorf("%q is respelled in %b: %v", written, r.Respelled(), err)
		}
	}
}
