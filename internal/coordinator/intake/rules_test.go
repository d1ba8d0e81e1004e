package intake_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/testing/must"
)

var rules = mustParse(`
fields: {card: key, device: key, amount: integer, outcome: label}
features:
  - {name: declines, events: auth, by: card, window: 1h, where: {outcome: {not: approved}}}
  - {name: small, events: auth, by: device, window: 1h, where: {amount: {lt: 200}}}
  - {name: refunded, events: refund, by: card, window: 1h, sum: amount, reply_to: [auth, quote]}`)

func TestALabelMayBeAnIntegerOrABoolean(t *testing.T) {
	country, _ := defs.FieldNumber("country")
	for want, sent := range map[string]intake.Field{
		"5411": number("country", "5411"), "-5": integer("country", -5), "42": number("country", "42.0"), "0": number("country", "-0"),
		"true": intake.Bool("country", true), "false": intake.Bool("country", false),
		"12345678901234567890123": number("country", "12345678901234567890123"),
	} {
		if _, e := record(t, sent); !e.Labels.Has(country) || string(e.Label(country)) != want {
			t.Errorf("%v is not the label %s", sent, want)
		}
	}
	for _, name := range []string{"card", "email", "ip", "amount"} {
		if r, e := record(t, intake.Bool(name, true)); e.Present() != 0 || len(r.Warnings) != 1 || r.Warnings[0].Uncounted != "" {
			t.Errorf("%s took a boolean: %v", name, r.Warnings)
		}
	}
}

func TestAnEventThatNoFeatureCountsGetsAWarning(t *testing.T) {
	card, declined, approved := text("card", "c"), text("outcome", "declined"), text("outcome", "approved")
	for _, c := range []struct {
		eventType string
		fields    []intake.Field
		want      string
	}{
		{"auth", []intake.Field{card, declined}, ""},
		{"auth", []intake.Field{card, approved, text("device", "d"), integer("amount", 199)}, ""},
		{"refund", []intake.Field{card, integer("amount", 0)}, ""},
		{"auth", []intake.Field{declined}, "card:missing_field"},
		{"auth", nil, "card:missing_field"},
		{"refund", []intake.Field{card}, "amount:missing_field"},
		{"auth", []intake.Field{card, approved}, "outcome:filtered"},
		{"auth", []intake.Field{card}, "outcome:filtered"},
		{"quote", []intake.Field{card}, "type:type"},
		{"refund", []intake.Field{card, text("amount", "x")}, "amount:"},
	} {
		var r intake.Request
		must.Succeed(t, r.Record(rules, hasher, &intake.Event{ID: "e", Type: c.eventType, Fields: c.fields}, now))
		r.Upgrade(rules)
		got := ""
		for _, w := range r.Warnings {
			got += w.Field + ":" + string(w.Uncounted)
		}
		if got != c.want {
			t.Errorf("%s with %v got %q, not %q", c.eventType, c.fields, got, c.want)
		}
	}
}

func TestAReplyHasTheFeaturesThatApplyAndAreWanted(t *testing.T) {
	var r intake.Request
	e := auth(text("card", "c"), text("amount", "bad"))
	for named, want := range map[string]string{"": "declines refunded", "refunded refunded": "refunded", "declines small": "declines", "small": ""} {
		e.Features = strings.Fields(named)
		must.Succeed(t, r.Record(rules, hasher, e, now))
		for range 2 {
			if got := reasons(&r); strings.Join(slices.Sorted(maps.Keys(got)), " ") != want || got["refunded"] != "" {
				t.Errorf("naming %q gave %v", named, got)
			}
			r.Upgrade(rules)
		}
	}
	e.Features = []string{"declnies"}
	if err := r.Record(rules, hasher, e, now); !intake.NeedsRecheck(err) {
		t.Errorf("a misspelt feature gave %v", err)
	}
}
