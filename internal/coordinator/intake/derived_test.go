package intake_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

const sources = "card: key, email: email, iin: label, code: label, advice: label, rev: revision"

var derivedHasher = event.NewHasher([]byte("secret"))

func fileWith(fields, keys string) *feature.Set {
	return must.Get(featurefile.Parse("f", fmt.Appendf(nil, "fields: {%s}\nfeatures: [{name: f, events: a, by: card, window: 1h%s}]", fields, keys)))
}

// recordedWith takes names and values in turn.
func recordedWith(t *testing.T, defs *feature.Set, values ...string) (*intake.Request, *event.Event) {
	t.Helper()
	sent, r, e := intake.Event{ID: "1", Type: "a", Time: must.Get(intake.FromMillis(1))}, new(intake.Request), new(event.Event)
	for i := 0; i < len(values); i += 2 {
		sent.Fields = append(sent.Fields, intake.Text(values[i], values[i+1]))
	}
	must.Succeed(t, r.Record(defs, derivedHasher, &sent, 1))
	must.Succeed(t, e.Decode(r.Encoded))
	return r, e
}

func TestPrefixesAndDomainsAreDerivedAlsoInACallThatBeganWithoutThem(t *testing.T) {
	before := fileWith(sources, "")
	after := must.Get(before.Evolve(fileWith(sources+", start: {prefix: card, length: 3}, domain: {domain: email}, bin: {prefix: iin, length: 3}", "")))
	for _, c := range []struct{ source, value, derived, want string }{
		{"card", "tok_123", "start", "tok"}, {"card", "é€😀x", "start", "é€😀"}, {"card", "ab", "start", "ab"}, {"card", "a\xff\xffb", "start", "a\xff\xff"},
		{"iin", "411111", "bin", "411"}, {"iin", "éa", "bin", "éa"},
		{"email", " A@b@Example.COM ", "domain", "example.com"}, {"email", "a＠b.example", "domain", "b.example"}, {"email", "nobody", "domain", ""},
	} {
		r, e := recordedWith(t, after, c.source, c.value)
		number, _ := after.FieldNumber(c.derived)
		if c.source == "iin" && (!e.Labels.Has(number) || string(e.Label(number)) != c.want) ||
			c.source != "iin" && (!e.Identifiers.Has(number) || e.Identifier(number) != derivedHasher.Identifier([]byte(c.want))) {
			t.Errorf("%+v gave %x", c, r.Encoded)
		}
		earlier, _ := recordedWith(t, before, c.source, c.value)
		if earlier.Upgrade(after); !bytes.Equal(earlier.Encoded, r.Encoded) {
			t.Errorf("%+v was upgraded to %x, want %x", c, earlier.Encoded, r.Encoded)
		}
	}
	if _, e := recordedWith(t, after, "card", strings.Repeat("x", intake.MaxValue+1), "iin", ""); e.Present() != 0 {
		t.Errorf("a bad and an absent source gave the fields %b", e.Present())
	}
	for _, derived := range []string{"start", "domain", "bin"} {
		err := new(intake.Request).Read(after, derivedHasher, &intake.Query{Fields: []intake.Field{intake.Text(derived, "x")}})
		if err == nil || !strings.Contains(err.Error(), "can't be sent") {
			t.Errorf("sending %s gave %v", derived, err)
		}
	}
}

func TestAnyAndRangesCountWithdrawOrHaveNoSay(t *testing.T) {
	defs := fileWith(sources, `, revisions: latest, where: {any: [{code: ["41"]}, {advice: {from: "03", to: "21"}, iin: {not: [x]}}]}`)
	for fields, want := range map[string]string{
		"code 41": "counts", "code 41 advice 99": "counts", "advice 03 iin y": "counts", "code 05 advice 21 iin y": "counts",
		"code 05 advice 22": "withdraws", "code 05 advice 1 iin y": "withdraws", "code 05 advice 100": "withdraws", "code 05 iin x": "withdraws",
		"code 05": "", "advice 99": "", "code 05 advice 10": "", "iin y": "",
	} {
		r, e := recordedWith(t, defs, strings.Fields("card c rev 1 "+fields)...)
		fact := defs.Groups[0].Fact(e)
		if fact.Counts != 0 != (want == "counts") || fact.Withdraws != 0 != (want == "withdraws") || len(r.Warnings) > 0 != (want == "") {
			t.Errorf("a revision with %s is %+v, with %+v; want %q", fields, fact, r.Warnings, want)
		}
		if r, _ = recordedWith(t, defs, strings.Fields("card c "+fields)...); len(r.Warnings) == 0 != (want == "counts") {
			t.Errorf("an event with %s has the warnings %+v", fields, r.Warnings)
		}
	}
}
