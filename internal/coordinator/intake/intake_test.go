package intake_test

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
)

const now = 1_800_000_000_000

var (
	hasher = event.NewHasher([]byte("test"))
	defs   = mustParse(`
fields: {card: key, email: email, ip: ip, net: {network: ip}, amount: integer, country: label}
features:
  - {name: auths, events: auth, by: card, window: 1m}
  - {name: spend, events: auth, by: card, window: 1m, sum: amount}
  - {name: british, events: auth, by: card, window: 1m, where: {country: GB}}
  - {name: net_cards, events: auth, by: net, window: 1m, distinct: card}
  - {name: pairs, events: auth, by: [ip, email], window: 1m}
  - {name: logins, events: login, by: ip, window: 1m}`)

	text, number, integer = intake.Text, intake.Number, intake.Int
)

func mustParse(file string) *feature.Set {
	set, err := featurefile.Parse("test", []byte(file))
	if err != nil {
		panic(err)
	}
	return set
}

func auth(fields ...intake.Field) *intake.Event {
	return &intake.Event{ID: "e", Type: "auth", Fields: fields}
}

func record(t *testing.T, fields ...intake.Field) (*intake.Request, *event.Event) {
	t.Helper()
	var r intake.Request
	var e event.Event
	if err := errors.Join(r.Record(defs, hasher, auth(fields...), now), e.Decode(r.Encoded)); err != nil {
		t.Fatal(err)
	}
	return &r, &e
}

func TestCanonicalForms(t *testing.T) {
	huge := strings.Repeat("9", intake.MaxValue)
	for _, c := range []struct {
		sent        intake.Field
		field, want string
	}{
		{text("card", " Tok "), "card", " Tok "},
		{integer("card", -42), "card", "-42"},
		{number("card", huge), "card", huge},
		{text("email", "\t A@Example.COM\u00a0"), "email", "a@example.com"},
		{text("email", "A.STRAßE.ΟΔΟΣ.οδος@X"), "email", "a.strasse.οδοσ.οδοσ@x"},
		{number("card", "42.000"), "card", "42"},
		{number("card", "4.111111111111111E15"), "card", "4111111111111111"},
		{text("card", "42.0"), "card", "42.0"},
		{text("email", "a@exam\x00ple.com\x00"), "email", "a@example.com"},
		{text("email", "\ufeff A\u200b@ex\u00adample.com\u2060\ufe0f\u3164\x7f"), "email", "a@example.com"},
		{text("email", "JOSE\u0301@x"), "email", "jos\u00e9@x"},
		{text("email", "jose\u200d\u0301@x"), "email", "jos\u00e9@x"},
		{text("email", "jos\u00e9@x"), "email", "jos\u00e9@x"},
		{text("email", "Ａ＠𝐗．com"), "email", "a@x.com"},
		{text("ip", "64:ff9b::192.0.2.77"), "ip", "64:ff9b::c000:24d"},
		{text("ip", "64:ff9b::192.0.2.77"), "net", "192.0.2.0/24"},
		{text("ip", "64:ff9b:1:fffe::c633:6407"), "net", "198.51.100.0/24"},
		{text("ip", "64:ff9b:1:c000:2:4d00::"), "net", "64:ff9b:1:c000::/64"},
		{text("ip", "::ffff:0:192.0.2.77"), "net", "192.0.2.0/24"},
		{text("ip", "::192.0.2.77"), "net", "192.0.2.0/24"},
		{text("ip", "::1"), "net", "::/64"},
		{text("ip", "2001:0:c633:6401:8000:63bf:3fff:fdb2"), "net", "192.0.2.0/24"},
		{text("ip", " ::FFFF:192.0.2.1 "), "ip", "192.0.2.1"},
		{text("ip", "2001:0DB8:0:0::0001"), "ip", "2001:db8::1"},
		{text("ip", "fe80::1%eth0"), "ip", "fe80::1"},
		{text("ip", "::ffff:192.0.2.77"), "net", "192.0.2.0/24"},
		{text("ip", "2001:db8:1:2:3::4"), "net", "2001:db8:1:2::/64"},
	} {
		_, e := record(t, c.sent)
		field, _ := defs.FieldNumber(c.field)
		if !e.Identifiers.Has(field) || e.Identifier(field) != hasher.Identifier([]byte(c.want)) {
			t.Errorf("%v was not hashed as %s %q", c.sent, c.field, c.want)
		}
	}
}

func TestIntegers(t *testing.T) {
	amount, _ := defs.FieldNumber("amount")
	for sent, want := range map[intake.Field]int64{
		integer("amount", 0): 0, text("amount", "-12"): -12, number("amount", "1299.00"): 1299,
		number("amount", "9223372036854775807"): math.MaxInt64, text("amount", "-9223372036854775808"): math.MinInt64,
		number("amount", "1.0E7"): 10_000_000, number("amount", "1E+3"): 1000, text("amount", " -1e+05"): -100_000,
		number("amount", "12990e-1"): 1299, number("amount", "0E-10"): 0, number("amount", "0e999"): 0,
		number("amount", "9.223372036854775807e18"): math.MaxInt64, text("amount", "+007"): 7,
	} {
		if _, e := record(t, sent); !e.Integers.Has(amount) || e.Integer(amount) != want {
			t.Errorf("%v is not %d", sent, want)
		}
	}
}

func TestEmptyIsAbsent(t *testing.T) {
	r, e := record(t, text("card", ""), text("email", " \u200b "), text("ip", " "), text("amount", ""), text("country", ""))
	if e.Present() != 0 || len(r.Warnings) != 1 || r.Warnings[0].Uncounted != intake.LacksField || len(reasons(r)) != 0 {
		t.Errorf("fields %b, warnings %v, features %v", e.Present(), r.Warnings, reasons(r))
	}
}

func TestBadValuesAreLeftOutAndNotRepeated(t *testing.T) {
	long := strings.Repeat("4111", intake.MaxValue/4) + "1"
	for name, values := range map[string][]intake.Field{
		"card": {
			text("card", long), number("card", long), number("card", "4111.5"), intake.Unusable("card"),
			number("card", "4.111111111111111E17"), number("card", "-9007199254740992.0"),
			number("card", "4.1111234567891e+15"), number("card", "-4.11112E6"), number("card", "4111e1"),
		},
		"email": {text("email", long), number("email", "4111"), integer("email", 4111), text("email", "4111@x\xff")},
		"ip": {
			text("ip", "4111"), text("ip", "192.0.2.01"), text("ip", "192.0.2.0/24"),
			text("ip", "::1%"+long), integer("ip", 4111), intake.Unusable("ip"),
		},
		"amount": {
			number("amount", "4111.5"), number("amount", "1.0001e3"), number("amount", "1e-3"), number("amount", "1e19"),
			number("amount", "1e99999"), text("amount", "1e"), text("amount", "."), text("amount", "-9223372036854775809"),
			text("amount", "9223372036854775808"), text("amount", "x"), intake.Unusable("amount"),
		},
		"country": {
			text("country", long), text("country", "\xff"), number("country", "4111.5"), intake.Unusable("country"),
			number("country", "4.111e+06"),
		},
	} {
		for _, sent := range values {
			r, e := record(t, sent)
			if e.Present() != 0 || len(r.Warnings) != 1 || r.Warnings[0].Field != name ||
				strings.Contains(r.Warnings[0].Message, "4111") {
				t.Errorf("%.40v: fields %b, warnings %v", sent, e.Present(), r.Warnings)
			}
		}
	}
}

// reasons returns the features of the reply, with "" for those that the cluster answers.
func reasons(r *intake.Request) map[string]answer.Reason {
	got := map[string]answer.Reason{}
	var values answer.Values
	values.Reset(len(defs.Features))
	for f, value := range r.Answers(&values, 0) {
		got[f.Name] = value.Reason
	}
	return got
}

const invalid = answer.InvalidField

func TestFeaturesOfAnEvent(t *testing.T) {
	card, ip, badIP := text("card", "c"), text("ip", "192.0.2.1"), text("ip", "?")
	for _, c := range []struct {
		fields []intake.Field
		want   map[string]answer.Reason
	}{
		{[]intake.Field{ip}, map[string]answer.Reason{"net_cards": ""}},
		{[]intake.Field{card, text("amount", "?")}, map[string]answer.Reason{"auths": "", "spend": invalid, "british": ""}},
		{[]intake.Field{card, intake.Unusable("country")}, map[string]answer.Reason{"auths": "", "spend": "", "british": invalid}},
		{[]intake.Field{badIP}, map[string]answer.Reason{"net_cards": invalid}},
		{[]intake.Field{badIP, text("email", "a")}, map[string]answer.Reason{"net_cards": invalid, "pairs": invalid}},
		{
			[]intake.Field{ip, intake.Unusable("card")},
			map[string]answer.Reason{"auths": invalid, "spend": invalid, "british": invalid, "net_cards": invalid},
		},
	} {
		if r, _ := record(t, c.fields...); !maps.Equal(reasons(r), c.want) {
			t.Errorf("%v: got %v, want %v", c.fields, reasons(r), c.want)
		}
	}
}

func TestFeaturesOfARead(t *testing.T) {
	ip := []intake.Field{text("ip", "192.0.2.1")}
	for _, c := range []struct {
		query  intake.Query
		want   map[string]answer.Reason
		groups event.GroupMask
	}{
		{intake.Query{Fields: ip}, map[string]answer.Reason{"net_cards": "", "logins": ""}, 0b1010},
		{
			intake.Query{Fields: ip, Features: []string{"logins", "auths"}},
			map[string]answer.Reason{"logins": "", "auths": intake.MissingField}, 0b1000,
		},
		{
			intake.Query{Fields: []intake.Field{text("ip", "?")}},
			map[string]answer.Reason{"net_cards": invalid, "logins": invalid}, 0,
		},
	} {
		var r intake.Request
		if err := r.Read(defs, hasher, &c.query); err != nil || !maps.Equal(reasons(&r), c.want) || r.Groups != c.groups {
			t.Errorf("%v: got %v from groups %b, error %v", c.query, reasons(&r), r.Groups, err)
		}
	}
}

func codeOf(err error) intake.Code {
	if mistake, ok := errors.AsType[*intake.Error](err); ok {
		return mistake.Code
	}
	return ""
}

func TestMistakesAndTheirEdges(t *testing.T) {
	at := func(offset int64) *intake.Event {
		return &intake.Event{ID: "e", Type: "auth", Time: time.UnixMilli(now + offset)}
	}
	for e, want := range map[*intake.Event]intake.Code{
		at(60_000): "", at(60_001): intake.InvalidTime, at(-feature.Day): "", at(-feature.Day - 1): intake.InvalidTime,
		{ID: strings.Repeat("é", 64), Type: "auth"}:       "",
		{ID: strings.Repeat("é", 64) + "e", Type: "auth"}: intake.InvalidID,
		{ID: "\xff", Type: "auth"}:                        intake.InvalidID,
		{Type: "auth"}:                                    intake.InvalidID,
		{ID: "e"}:                                         intake.UnknownType,
		auth(text("crad", "")):                            intake.UnknownField,
		auth(text("card", "a"), text("card", "b")):        intake.InvalidRequest,
		auth(text("net", "192.0.2.0/24")):                 intake.InvalidRequest,
	} {
		if err := new(intake.Request).Record(defs, hasher, e, now); codeOf(err) != want {
			t.Errorf("%v: got %v, want code %q", e, err, want)
		}
	}
}

func TestAMistakeNamesToTheLogOnlyWhatIsDeclared(t *testing.T) {
	for e, want := range map[*intake.Event]string{
		auth(text("tok_alice", "")):                              "...",
		auth(text("card", "a"), text("card", "b")):               "card",
		{Type: "auth"}:                                           "id",
		{ID: "e", Type: "auth", Features: []string{"tok_alice"}}: "...",
	} {
		mistake, _ := errors.AsType[*intake.Error](new(intake.Request).Record(defs, hasher, e, now))
		if got := mistake.KnownField(); got != want {
			t.Errorf("%v is logged with the field %q", mistake, got)
		}
	}
}

func TestAnUnknownTypeIsRepeatedOnlyIfItLooksLikeAName(t *testing.T) {
	for sent, repeated := range map[string]bool{
		"refund": true, "auth.v2": true, "4242424242424242": false, "tok 4242-4242": false, "a@example.com": false, "10.0.0.1": false,
	} {
		err := new(intake.Request).Record(defs, hasher, &intake.Event{ID: "e", Type: sent}, now)
		if codeOf(err) != intake.UnknownType || strings.Contains(err.Error(), sent) != repeated {
			t.Errorf("%s: got %v", sent, err)
		}
	}
}

func TestTimes(t *testing.T) {
	const want = 1799143200123
	for _, sent := range []string{"2027-01-05T10:00:00.123Z", "2027-01-05t10:00:00.123999z", "2027-01-05T04:30:00.123-05:30"} {
		if got, err := intake.ParseTime(sent); got.UnixMilli() != want {
			t.Errorf("%s: got %v, %v", sent, got, err)
		}
	}
	for _, sent := range []string{"2027-01-05T10:00Z", "2027-01-05T11:00+01:00"} { // as Java writes a whole minute
		if got, err := intake.ParseTime(sent); got.UnixMilli() != want-123 {
			t.Errorf("%s: got %v, %v", sent, got, err)
		}
	}
	for _, sent := range []string{"1799143200123", "1799143200123.9", "1.799143200123e12"} {
		if got, err := intake.ParseMillis(sent); got.UnixMilli() != want {
			t.Errorf("%s: got %v, %v", sent, got, err)
		}
	}
	for _, sent := range []string{"", "2027-01-05", "2027-01-05T10:00:00", "2027-01-05T10:00", "0001-01-01T00:00:00Z", "-1", "1e30", "NaN", "true"} {
		_, asText := intake.ParseTime(sent)
		_, asNumber := intake.ParseMillis(sent)
		if codeOf(asText) != intake.InvalidTime || codeOf(asNumber) != intake.InvalidTime {
			t.Errorf("%q: got %v and %v", sent, asText, asNumber)
		}
	}
}

func TestImport(t *testing.T) {
	var plain, hashed intake.Request
	old := func(card string) *intake.Event {
		return &intake.Event{
			ID: "e", Type: "auth", Time: time.UnixMilli(0), Fields: []intake.Field{text("card", card), text("country", "GB")},
		}
	}
	hash := hasher.Identifier([]byte("c")).String()
	err := errors.Join(plain.Import(defs, hasher, old("c"), "", now),
		hashed.Import(defs, hasher, old(hash), hasher.Fingerprint(), now))
	if err != nil || !bytes.Equal(plain.Encoded, hashed.Encoded) {
		t.Errorf("an exported event is not the copy that it came from; error %v", err)
	}
	for name, err := range map[string]error{
		"no time":        plain.Import(defs, hasher, auth(), "", now),
		"another secret": plain.Import(defs, hasher, old(hash), "0123", now),
		"not a hash":     plain.Import(defs, hasher, old("c"), hasher.Fingerprint(), now),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

var typical = auth(text("card", "tok_123"), text("email", "A@example.com"), text("ip", "2001:db8::7"),
	number("amount", "1299"), text("country", "GB"))

func TestRecordDoesNotAllocate(t *testing.T) {
	var r intake.Request
	if allocs := testing.AllocsPerRun(100, func() { _ = r.Record(defs, hasher, typical, now) }); allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func BenchmarkRecord(b *testing.B) {
	var r intake.Request
	for b.Loop() {
		_ = r.Record(defs, hasher, typical, now)
	}
}
