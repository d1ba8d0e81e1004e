package intake_test

import (
	"slices"
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/testing/must"
)

func TestARespelledKeyIsFlaggedWhileItsWindowReachesBeforeTheUpgrade(t *testing.T) {
	const upgraded = 20_000 * feature.Day
	defs := must.Get(featurefile.Parse("features", []byte(`
fields: {email: email, ip: ip, net: {network: ip}}
features:
  - {name: email_1h, events: [login], by: [email], window: 1h}
  - {name: email_24h, events: [login], by: [email], window: 24h}
  - {name: ip_24h, events: [login], by: [ip], window: 24h}
  - {name: ip_emails_1h, events: [login], by: [ip], window: 1h, distinct: email}
  - {name: net_24h, events: [login], by: [net], window: 24h}`)))
	const decomposed, translated = "Jose\u0301@example.com", "64:ff9b::c000:207"
	for _, c := range []struct {
		respelled, after int64
		email, ip        string
		want             []string
	}{
		{upgraded, feature.Hour - 1, decomposed, "192.0.2.7", []string{"email_1h", "email_24h", "ip_emails_1h"}},
		{upgraded, feature.Hour, "\uff41nn@example.com", translated, []string{"email_24h", "net_24h"}},
		{upgraded, feature.Hour, "ann\x7f@example.com", "2001:0:4136:e378:8000:63bf:3fff:fdd2", []string{"email_24h", "net_24h"}},
		{upgraded, feature.Day, decomposed, translated, nil},
		{upgraded, 0, "\tANN@example.com\u00a0\n", "2001:db8::1", nil},
		{upgraded, feature.Hour, "jos\u00e9@example.com", "2001:db8::1", []string{"email_24h"}},
		{upgraded, 0, "Ann@example.com", "::ffff:192.0.2.7", nil},
		{0, 0, decomposed, translated, nil},
	} {
		var r intake.Request
		var values answer.Values
		var flagged []string
		defs.Respelled = c.respelled
		sent := &intake.Event{ID: "1", Type: "login", Fields: []intake.Field{intake.Text("email", c.email), intake.Text("ip", c.ip)}}
		must.Succeed(t, r.Record(defs, event.NewHasher([]byte("secret")), sent, upgraded+c.after))
		values.Reset(len(defs.Features))
		for f, v := range r.Answers(&values, upgraded+c.after) {
			if v.Status == answer.Unavailable && v.Reason == answer.Backfilling {
				flagged = append(flagged, f.Name)
			}
		}
		if !slices.Equal(flagged, c.want) {
			t.Errorf("%+v flags %v", c, flagged)
		}
	}
}

func TestEveryNetworkIsStaleWhileItsWindowReachesBeforeTheUpgrade(t *testing.T) {
	const upgraded = 20_000 * feature.Day
	defs := must.Get(featurefile.Parse("features", []byte(`
fields: {card: key, ip: ip, net: {network: ip}}
features:
  - {name: ip_24h, events: [login], by: [ip], window: 24h}
  - {name: net_1h, events: [login], by: [net], window: 1h}
  - {name: net_and_card_24h, events: [login], by: [net, card], window: 24h}
  - {name: card_nets_24h, events: [login], by: [card], window: 24h, distinct: net}`)))
	all := []string{"net_1h", "net_and_card_24h", "card_nets_24h"}
	for _, c := range []struct {
		respelled, after int64
		want             []string
	}{{upgraded, feature.Hour - 1, all}, {upgraded, feature.Hour, all[1:]}, {upgraded, feature.Day, nil}, {0, 0, nil}} {
		var r intake.Request
		var values answer.Values
		var stale []string
		defs.Respelled = c.respelled
		query := &intake.Query{Fields: []intake.Field{intake.Text("card", "c"), intake.Text("ip", "192.0.2.7")}}
		must.Succeed(t, r.Read(defs, event.NewHasher([]byte("secret")), query))
		values.Reset(len(defs.Features))
		for i := range defs.Features {
			values.Set(i, answer.Value{Status: answer.OK, Value: 3})
		}
		asOf := upgraded + c.after
		for f, v := range r.Answers(&values, asOf) {
			if v.Status == answer.OK {
				continue
			}
			stale = append(stale, f.Name)
			if vouchedFor := asOf - (v.Age - limits.MaxFuture).Milliseconds(); v.Status != answer.Stale || v.Value != 3 || vouchedFor > f.WindowStart(asOf) {
				t.Errorf("%s is %+v", f.Name, v)
			}
		}
		if !slices.Equal(stale, c.want) {
			t.Errorf("%+v flags %v", c, stale)
		}
	}
}
