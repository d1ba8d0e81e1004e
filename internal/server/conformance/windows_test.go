package conformance

import (
	"errors"
	"strings"
	"time"

	"example.com/velocity/client"
)

// asFeatures lets expect check a reply's chosen windows.
func asFeatures(reply client.Reply) (windows client.Reply) {
	for _, w := range reply.Windows {
		windows.Features = append(windows.Features, w.Feature)
	}
	return windows
}

func (r request) choosing(windows ...client.Window) request {
	r.windows = windows
	return r
}

func chosenWindows(s *session) {
	hour := time.Now().Truncate(time.Hour).Add(-5 * time.Hour) // spend_24h has buckets of an hour
	for i, amount := range []string{"1", "20", "300"} {
		s.send(s.auth(fields{"amount": amount, "merchant": amount}).at(hour.Add(time.Duration(i) * time.Hour)))
	}
	second, inThird := client.At(hour.Add(time.Hour)), client.At(hour.Add(2*time.Hour+time.Minute))
	windows := []client.Window{
		{Name: "since", Feature: "spend_24h", From: second},
		{Name: "between", Feature: "spend_24h", From: client.At(hour.Add(90 * time.Minute)), To: inThird},
		{Name: `"before"`, Feature: "spend_24h", From: client.Ago(24 * time.Hour), To: second},
		{Name: "lately", Feature: "spend_24h", From: client.Ago(time.Hour)},
		{Name: "merchants", Feature: "merchants_24h", From: second},
		{Name: "largest", Feature: "largest_24h", From: client.At(hour), To: client.At(hour.Add(2 * time.Hour))},
		{Name: "none", Feature: "largest_24h", From: client.Ago(10 * time.Hour), To: client.Ago(9 * time.Hour)},
		{Name: "keyless", Feature: "email_events_1h", From: client.Ago(time.Minute)},
	}
	values := want{"since": 320, "between": 320, `"before"`: 1, "lately": 0, "merchants": 2, "largest": 20, "none": nil, "keyless": client.MissingField}
	read := s.send(request{fields: fields{"card": s.card}, features: []string{"auths_1m"}}.choosing(windows...))
	s.expect(asFeatures(read), values)
	s.expect(read, want{"auths_1m": 0, "spend_24h": absent})
	between, _ := read.Window("between")
	if since, _ := read.Window("since"); !between.From.Equal(hour.Add(time.Hour)) || !between.To.Equal(hour.Add(3*time.Hour)) || !since.To.IsZero() {
		s.Errorf("the windows were rounded to %+v and %+v", between, since)
	}

	scored := s.auth(fields{"amount": "4000", "merchant": "1"}).at(ago(0)).choosing(windows...)
	values["since"], values["lately"], values["merchants"] = 4320, 4000, 3
	s.expect(asFeatures(s.send(scored)), values)
	s.recompute()
	scored.strict = true
	s.expect(asFeatures(s.send(scored)), values)
}

func mistakesInWindowsStoreNothing(s *session) {
	hour, good := client.Ago(time.Hour), client.Window{Name: "w", Feature: "spend_24h", From: client.Ago(time.Hour)}
	login := s.auth(nil)
	login.kind = "login"
	for _, c := range []struct {
		sent        request
		code, names string
	}{
		{s.auth(nil).choosing(client.Window{Name: "w", Feature: "spend_1y", From: hour}), "unknown_feature", "spend_1y"},
		{s.auth(nil).choosing(client.Window{Name: "w", Feature: "spend_24h"}), "invalid_request", "needs a feature and a from"},
		{s.auth(nil).choosing(client.Window{Feature: "spend_24h", From: hour}), "invalid_request", "name"},
		{s.auth(nil).choosing(client.Window{Name: "w", Feature: "spend_24h", From: client.Ago(26 * time.Hour)}), "invalid_window", "starts before"},
		{s.auth(nil).choosing(client.Window{Name: "w", Feature: "spend_24h", From: hour, To: client.Ago(2 * time.Hour)}), "invalid_window", "earlier"},
		{s.auth(nil).choosing(client.Window{Name: "w", Feature: "merchants_24h", From: hour, To: client.Ago(0)}), "invalid_window", "distinct"},
		{login.choosing(good), "invalid_window", "reply_to"},
	} {
		_, err := s.try(c.sent)
		mistake, ok := errors.AsType[*client.Error](err)
		if !ok || string(mistake.Code) != c.code || !strings.Contains(mistake.Message, c.names) {
			s.Errorf("%+v got %v, want %s about %s", c.sent, err, c.code, c.names)
		}
	}
	s.expect(s.readCard(), want{"auths_1h": 0})
}
