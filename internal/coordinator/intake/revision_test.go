package intake_test

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

var revised = mustParse(`
fields: {card: key, device: key, amount: integer, outcome: label, fraud: label, rev: revision}
features:
  - {name: attempts, events: [auth, login], by: card, window: 90d}
  - {name: spend, events: auth, by: card, window: 30d, sum: amount, where: {outcome: approved}, revisions: latest}
  - {name: frauds, events: auth, by: device, window: 7d, where: {fraud: true}, revisions: latest}`)

func TestARevisionNeedsItsEventsTimeAndASoundNumber(t *testing.T) {
	ago := func(age int64) time.Time { return time.UnixMilli(now - age) }
	for _, c := range []struct {
		revision intake.Field
		at       time.Time
		stamped  bool
		want     string
	}{
		{integer("rev", 1), ago(0), false, ""},
		{text("rev", "1767225600000000000"), ago(31 * feature.Day), false, ""},
		{integer("rev", 1), ago(31*feature.Day + 1), false, "invalid_time time"},
		{integer("rev", 0), ago(feature.Day + 1), false, "invalid_time time"},
		{integer("rev", 0), time.Time{}, false, ""},
		{text("rev", ""), ago(0), true, ""},
		{integer("rev", 1), time.Time{}, false, "invalid_request time"},
		{integer("rev", 1), ago(0), true, "invalid_request time"},
		{integer("rev", -1), ago(0), false, "invalid_request rev"},
		{number("rev", "1.5"), ago(0), false, "invalid_request rev"},
		{text("rev", "second"), ago(0), false, "invalid_request rev"},
		{intake.Bool("rev", true), ago(0), false, "invalid_request rev"},
		{intake.Unusable("rev"), ago(0), false, "invalid_request rev"},
	} {
		e := &intake.Event{ID: "e", Type: "auth", Time: c.at, Fields: []intake.Field{text("card", "c"), c.revision}}
		if c.stamped {
			intake.Stamp(e, c.at)
		}
		got := ""
		if mistake, refused := errors.AsType[*intake.Error](new(intake.Request).Record(revised, hasher, e.Clone(), now)); refused {
			got = string(mistake.Code) + " " + mistake.Field
		}
		if got != c.want {
			t.Errorf("%+v got %q, not %q", e, got, c.want)
		}
	}
}

func TestARevisionThatChangesNothingGetsAWarning(t *testing.T) {
	card, device, amount := text("card", "c"), text("device", "d"), integer("amount", 5)
	for _, c := range []struct {
		eventType string
		fields    []intake.Field
		want      string
	}{
		{"auth", []intake.Field{card, amount, text("outcome", "approved")}, ""},
		{"auth", []intake.Field{card, text("outcome", "reversed")}, ""},
		{"auth", []intake.Field{device, intake.Bool("fraud", false)}, ""},
		{"auth", []intake.Field{card, amount}, "outcome"},
		{"auth", []intake.Field{card, text("outcome", "approved")}, "amount"},
		{"auth", []intake.Field{amount, text("outcome", "reversed")}, "card"},
		{"login", []intake.Field{card}, ""},
	} {
		var r intake.Request
		e := &intake.Event{ID: "e", Type: c.eventType, Time: time.UnixMilli(now), Fields: append(c.fields, integer("rev", 2))}
		must.Succeed(t, r.Record(revised, hasher, e, now))
		got := ""
		for _, w := range r.Warnings {
			got += w.Field
		}
		if got != c.want {
			t.Errorf("%s with %v got a warning for %q, not %q", c.eventType, c.fields, got, c.want)
		}
	}
}

// A lifetime max goes by the lowest revision, so it must still have the event to know that a revision changes nothing.
func TestARevisionIsRefusedOnceALifetimeMaxMayHaveForgottenItsEvent(t *testing.T) {
	const file = `
fields: {card: key, amount: integer, rev: revision}
features:
  - {name: largest, events: auth, by: card, window: lifetime, max: amount}
  - {name: recent, events: [auth, refund], by: card, window: 3d, revisions: latest}
`
	filling := must.Get(mustParse(file).Evolve(mustParse(file + "  - {name: longer, events: [auth, refund], by: card, window: 30d, revisions: latest}")))
	filled := filling.Backfilled(now-6*feature.Day, now)
	for _, c := range []struct {
		defs      *feature.Set
		eventType string
		later     int64 // than the backfill, in days
		oldest    int64
	}{
		{filling, "auth", 0, 3*feature.Day + feature.Hour},
		{filled, "auth", 0, 6 * feature.Day},
		{filled, "auth", 10, 16 * feature.Day},
		{filled, "auth", 40, 31 * feature.Day},
		{filled, "refund", 0, 31 * feature.Day},
	} {
		at := now + c.later*feature.Day
		send := func(age int64) error {
			e := &intake.Event{ID: "e", Type: c.eventType, Time: time.UnixMilli(at - age), Fields: []intake.Field{text("card", "c"), integer("rev", 1)}}
			return new(intake.Request).Record(c.defs, hasher, e, at)
		}
		if taken, older := send(c.oldest), send(c.oldest+1); taken != nil || older == nil {
			t.Errorf("%d days on, a revision of a %s that is %d ms old got %v, and an older one %v", c.later, c.eventType, c.oldest, taken, older)
		}
	}
}
