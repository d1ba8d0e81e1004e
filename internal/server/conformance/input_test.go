package conformance

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/velocity/client"
)

func mistakesStoreNothing(s *session) {
	changed := func(change func(*request)) request {
		r := s.auth(nil)
		change(&r)
		return r
	}
	for _, c := range []struct {
		sent        request
		code, names string
	}{
		{changed(func(r *request) { r.id = "" }), "invalid_id", "id"},
		{changed(func(r *request) { r.id = strings.Repeat("x", 129) }), "invalid_id", "id"},
		{changed(func(r *request) { r.kind = "atuh" }), "unknown_type", "atuh"},
		{s.auth(fields{"crad": "c"}), "unknown_field", "crad"},
		{s.auth(fields{"network": "192.0.2.0/24"}), "invalid_request", "network"},
		{s.auth(nil).at(ago(-2 * time.Minute)), "invalid_time", "time"},
		{s.auth(nil).at(ago(24*time.Hour + time.Second)), "invalid_time", "velocity import"},
		{s.auth(nil).at(time.UnixMilli(0)), "invalid_time", "velocity import"},
		{request{fields: fields{"crad": "c"}}, "unknown_field", "crad"},
		{request{fields: fields{"card": "c"}, features: []string{"auths_1y"}}, "unknown_feature", "auths_1y"},
	} {
		_, err := s.try(c.sent)
		mistake, ok := errors.AsType[*client.Error](err)
		if !ok || string(mistake.Code) != c.code || !strings.Contains(mistake.Message, c.names) {
			s.Errorf("%+v got %v, want %s about %s", c.sent, err, c.code, c.names)
		}
	}
	s.expect(s.send(changed(func(r *request) { r.id = strings.Repeat("x", 128) })), want{"auths_30d": 1})
}

func (s *session) expectWarning(reply client.Reply, field string) {
	s.Helper()
	if len(reply.Warnings) != 1 || reply.Warnings[0].Field != field || reply.Warnings[0].Message == "" {
		s.Errorf("the warnings are %v, want one about %s", reply.Warnings, field)
	}
}

func aBadValueEscapesNoCounter(s *session) {
	const invalid = client.InvalidField
	long := strings.Repeat("x", 1025)
	for i, c := range []struct {
		field, value string
		features     want
	}{
		{"ip", "192.0.2.300", want{"ip_events_1h": invalid, "network_events_1h": invalid}},
		{"email", long, want{"email_events_1h": invalid}},
		{"merchant", long, want{"merchants_10m": invalid, "pair_auths_1h": invalid}},
		{"outcome", long, want{"declines_1h": invalid, "spend_24h": 0}},
		{"amount", "12.5", want{"spend_24h": invalid, "largest_24h": invalid, "declines_1h": 0}},
	} {
		reply := s.send(s.auth(fields{c.field: c.value}))
		c.features["auths_1h"] = i + 1
		s.expect(reply, c.features)
		s.expectWarning(reply, c.field)
	}
	s.expect(s.send(s.auth(fields{"merchant": long[1:]})), want{"merchants_10m": 1, "spend_24h": 0})

	read := s.send(request{fields: fields{"card": s.card, "ip": "nowhere"}})
	s.expect(read, want{"auths_1h": 6, "ip_events_1h": invalid})
	s.expectWarning(read, "ip")
	s.expect(s.send(request{fields: fields{"ip": "nowhere"}}), want{"ip_events_1h": invalid})
}

// jsonValues covers what only JSON can say.
func jsonValues(s *session) {
	const digits = "123456789012345678901234567890123456789"
	send := func(id, rest string) client.Reply {
		s.Helper()
		body := fmt.Appendf(nil, `{"id": %q, "type": "auth", %s}`, id, rest)
		reply, err := post(s.Context(), "http://"+s.cluster.Nodes[0].Addr+"/v1/events?timeout_ms=30000", body)
		if err != nil {
			s.Fatal(err)
		}
		return reply
	}
	s.send(s.auth(fields{"card": digits, "amount": "9007199254740992"}))
	sent := ago(time.Minute)
	reply := send("a", fmt.Sprintf(`"time": %d, "fields": {"card": %s, "amount": 1, "merchant": null}`, sent.UnixMilli(), digits))
	s.expect(reply, want{"auths_1h": 2, "spend_24h": 9007199254740993, "pair_auths_1h": absent})
	if !reply.Time.Equal(sent) {
		s.Errorf("%v was kept as %v", sent, reply.Time)
	}
	for i, wrong := range []string{`true`, `1.5`, `["m"]`, `{"m": 1}`} {
		reply := send(wrong, `"fields": {"card": `+digits+`, "merchant": `+wrong+`}`)
		s.expect(reply, want{"auths_1h": 3 + i, "pair_auths_1h": client.InvalidField})
		s.expectWarning(reply, "merchant")
	}
}
