package conformance

import (
	"math"
	"strconv"
	"strings"
	"time"

	"example.com/velocity/client"
)

func attemptNReadsN(s *session) {
	s.expect(s.readCard(), want{"auths_10m": 0, "spend_24h": 0, "merchants_24h": 0})
	for n := 1; n <= 20; n++ {
		reply := s.send(s.auth(nil))
		s.expect(reply, want{"auths_10m": n, "auths_1h": n, "auths_30d": n})
		s.expect(s.readCard(), want{"auths_10m": n, "auths_30d": n})
		if reply.Duplicate || len(reply.Warnings) > 0 {
			s.Errorf("attempt %d got %+v", n, reply)
		}
	}
}

func whichFeaturesApply(s *session) {
	email := s.card + "@example.com"
	s.expect(s.send(s.auth(fields{"merchant": "m"})), want{"auths_1h": 1, "pair_auths_1h": 1, "email_events_1h": absent})
	s.expect(s.send(s.auth(fields{"merchant": "", "email": " "})),
		want{"auths_1h": 2, "merchants_10m": 1, "pair_auths_1h": absent, "email_events_1h": absent})

	login := s.auth(fields{"email": email})
	login.kind = "login"
	s.expect(s.send(login), want{"email_events_1h": 1, "auths_1h": absent})
	if keyless := s.send(request{id: s.card, kind: "login"}); len(keyless.Features) != 0 {
		s.Errorf("an event with no key got %+v", keyless)
	}

	both := fields{"card": s.card, "email": email}
	s.expect(s.send(request{fields: both}), want{"auths_1h": 2, "email_events_1h": 1, "pair_auths_1h": absent})
	s.expect(s.send(request{fields: both, features: []string{"auths_1h", "pair_auths_1h"}}),
		want{"auths_1h": 2, "auths_10m": absent, "email_events_1h": absent, "pair_auths_1h": client.MissingField})
}

func sumDistinctAndFilter(s *session) {
	s.send(s.auth(fields{"amount": "1299", "merchant": "a", "outcome": "declined"}))
	s.send(s.auth(fields{"amount": "-300", "merchant": "b", "outcome": "blocked"}))
	s.send(s.auth(fields{"amount": "1", "merchant": "a", "outcome": "Declined"}))
	totals := want{"auths_1h": 4, "spend_10m": 1000, "spend_24h": 1000, "merchants_10m": 2, "merchants_24h": 2, "declines_1h": 2}
	s.expect(s.send(s.auth(nil)), totals)
	s.recompute()
	s.expect(s.readCard(), totals)
}

func aSumNeverWraps(s *session) {
	s.expect(s.send(s.auth(fields{"amount": strconv.Itoa(math.MaxInt64)})), want{"spend_24h": math.MaxInt64})
	s.expect(s.send(s.auth(fields{"amount": "1"})), want{"spend_10m": client.Overflow, "spend_24h": client.Overflow, "auths_1h": 2})
	s.expect(s.send(s.auth(fields{"amount": "-2"})), want{"spend_10m": math.MaxInt64 - 1, "spend_24h": math.MaxInt64 - 1})
}

func maxFirstAndLastSeen(s *session) {
	s.expect(s.readCard(), want{"largest_24h": nil, "first_seen_24h": nil, "last_decline_24h": nil})
	first, declined := ago(3*time.Hour), ago(time.Hour)
	s.expect(s.send(s.auth(fields{"amount": "-5"}).at(first)), want{"largest_24h": -5, "last_decline_24h": nil})
	s.send(s.auth(fields{"amount": "70", "outcome": "declined"}).at(declined))
	s.send(s.auth(fields{"outcome": "declined"}).at(ago(2 * time.Hour)))
	reply := s.send(s.auth(fields{"amount": "8"}))
	s.expect(reply, want{
		"largest_24h": 70, "first_seen_24h": reply.AsOf.Sub(first).Milliseconds(),
		"last_decline_24h": reply.AsOf.Sub(declined).Milliseconds(),
	})
}

func canonicalIdentifiers(s *session) {
	v4, network := freshAddresses()
	s.send(s.auth(fields{"email": s.card + "@example.com", "ip": network + "::a"}))
	s.expect(s.send(s.auth(fields{
		"email": " " + strings.ToLower(s.card) + "@EXAMPLE.com\t", "ip": strings.ToUpper(network) + ":0:0:0:000A ",
	})),
		want{"email_events_1h": 2, "ip_events_1h": 2})
	s.expect(s.send(s.auth(fields{"ip": network + "::b"})), want{"ip_events_1h": 1, "network_events_1h": 3})
	s.expect(s.send(s.auth(fields{"card": s.card + " "})), want{"auths_1h": 1})
	s.expect(s.send(s.auth(fields{"card": strings.ToLower(s.card)})), want{"auths_1h": 1})

	s.send(s.auth(fields{"ip": v4}))
	s.expect(s.send(s.auth(fields{"ip": "::ffff:" + v4})), want{"ip_events_1h": 2})
}
