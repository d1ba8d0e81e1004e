package featurefile_test

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// withParts returns a file with one more field on line 2, and more keys for a feature on line 4.
func withParts(field, keys string) []byte {
	return []byte("fields: {card: key, email: email, iin: label, code: label, amount: integer, rev: revision,\n  " + field +
		"}\nfeatures:\n  - {name: f, events: a, " + keys + "}\n")
}

const usualKeys = "by: card, window: 1h"

func TestWiderRulesAreWrittenAsTheyWereRead(t *testing.T) {
	for _, c := range []struct{ field, keys string }{
		{"bin: {prefix: iin, length: 6}", usualKeys},
		{"bin: {length: 6, prefix: card}", usualKeys},
		{"domain: {domain: email}", usualKeys},
		{"", "by: [card, amount], window: 1h"},
		{"", "by: card, window: year, timezone: Asia/Kathmandu"},
		{"", usualKeys + ", where: {code: {from: 0742, to: '0780'}}"},
		{"", usualKeys + ", reset_on: {events: b, where: {any: [{code: 41}, {amount: {ge: 5}, iin: {not: 4}}]}}"},
		{"any: label", usualKeys + ", where: {any: [{any: [x, y]}, {code: '1-2'}]}"},
		{"", usualKeys + `, description: "Say \"null\", }\n\u00e9: #1", owner: null team`},
	} {
		defs := must.Get(featurefile.Parse("f", withParts(c.field, c.keys)))
		if again, err := featurefile.Parse("f", []byte(defs.File())); err != nil || !again.Matches(defs) {
			t.Errorf("%+v: %v in\n%s", c, err, defs.File())
		}
	}
}

func TestNotesChangeNoCount(t *testing.T) {
	before := must.Get(featurefile.Parse("f", withParts("", usualKeys)))
	after := must.Get(before.Evolve(must.Get(featurefile.Parse("f", withParts("", usualKeys+", owner: risk")))))
	if f := after.Feature("f"); f.Owner != "risk" || f.AwaitsBackfill() || f.Group.Since != 1 || after.FileVersion() == before.FileVersion() {
		t.Errorf("the feature became %+v", f)
	}
}

func TestMistakesInDerivedFieldsAndWiderFiltersNameTheirLine(t *testing.T) {
	for _, c := range []struct{ field, keys, want string }{
		{"bin: {prefix: iin}", usualKeys, "line 2: field bin has no length"},
		{"bin: {prefix: iin, length: 0}", usualKeys, "line 2: length \"0\" must be a number from 1 to 64"},
		{"bin: {prefix: amount, length: 2}", usualKeys, "line 2: prefix field bin is from \"amount\""},
		{"bin: {prefix: bin, length: 2}", usualKeys, "line 2: prefix field bin is from \"bin\""},
		{"bin: {prefix: , length: 2}", usualKeys, "line 2: prefix field bin is from \"\""},
		{"bin: {prefix: iin, length: 2, v4_bits: 8}", usualKeys, "line 2: unknown key \"v4_bits\""},
		{"d: {domain: card}", usualKeys, "line 2: domain field d is from \"card\""},
		{"d: {length: 3}", usualKeys, "line 2: field d has no network, prefix or domain"},
		{"", "by: [card, rev], window: 1h", "line 4: by can't use rev"},
		{"", usualKeys + ", where: {code: [3000-3999]}", `line 4: where code has the value "3000-3999"; write a range as {from: "3000", to: "3999"}`},
		{"", usualKeys + ", where: {code: {not: [5, 10 – 20]}}", "write a range"},
		{"", usualKeys + ", where: {code: {from: 3000}}", "line 4: where code has no to"},
		{"", usualKeys + ", where: {code: {from: 742, to: 1000}}", "equally long"},
		{"", usualKeys + ", where: {code: {from: 9, to: 1}}", "no label is between"},
		{"", usualKeys + ", where: {code: {from: 1, to: 2, not: 3}}", "needs the values that pass"},
		{"", usualKeys + ", where: {any: {code: 1}}", "line 4: any must list 1 to 16 sets of filters"},
		{"", usualKeys + ", where: {any: [{code: 1}, {}]}", "has no filter"},
		{"", usualKeys + ", where: {any: [{code: 1}, 2]}", "each item of any must be a mapping"},
		{"", usualKeys + ", where: {any: [{any: [{code: 1}]}]}", "an any of its own"},
		{"", usualKeys + ", owner: [a]", "line 4: owner must be a single value"},
		{"", usualKeys + ", description: " + strings.Repeat("x", 501), "at most 500 bytes"},
	} {
		if _, err := featurefile.Parse("f", withParts(c.field, c.keys)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s %s: got %v, want %s", c.field, c.keys, err, c.want)
		}
	}
}
