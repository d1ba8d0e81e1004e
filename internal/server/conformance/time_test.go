package conformance

import (
	"time"
)

type window struct{ length, bucket time.Duration }

func (w window) start(asOf time.Time) time.Time {
	bucket := w.bucket.Milliseconds()
	return time.UnixMilli(asOf.Add(-w.length).UnixMilli() / bucket * bucket)
}

func windowEdges(s *session) {
	windows := map[string]window{
		"auths_1m": {time.Minute, time.Second}, "auths_10m": {10 * time.Minute, 10 * time.Second},
		"auths_1h": {time.Hour, time.Minute}, "auths_2h": {2 * time.Hour, time.Hour},
		"auths_30d": {720 * time.Hour, 24 * time.Hour},
	}
	times := []time.Time{ago(-50 * time.Second)} // a window has no upper end
	for _, w := range windows {
		if edge := w.start(time.Now()); w.length < 24*time.Hour {
			times = append(times, edge.Add(-time.Millisecond), edge, edge.Add(w.bucket-time.Millisecond), edge.Add(w.bucket))
		}
	}
	for _, t := range times {
		s.send(s.auth(nil).at(t))
	}
	compare := func() {
		reply := s.readCard()
		for name, w := range windows {
			inside := 0
			for _, t := range times {
				if !t.Before(w.start(reply.AsOf)) {
					inside++
				}
			}
			s.expect(reply, want{name: inside})
		}
	}
	compare()
	s.recompute()
	compare()
}

func aReplyIncludesItsEvent(s *session) {
	late := s.auth(fields{"amount": "5", "merchant": "m"}).at(ago(5 * time.Hour))
	itself := want{"auths_1m": 1, "auths_1h": 1, "auths_30d": 1, "spend_10m": 5, "spend_24h": 5, "merchants_10m": 1}
	s.expect(s.send(late), itself)
	s.expect(s.send(late), itself)
	s.expect(s.readCard(), want{"auths_1m": 0, "auths_1h": 0, "auths_30d": 1, "spend_10m": 0, "spend_24h": 5, "merchants_10m": 0})
	s.recompute()
	s.expect(s.send(late), itself)
	late.strict = true
	s.expect(s.send(late), itself)
	s.expect(s.send(late.at(time.Time{})), itself)
}

func eventTime(s *session) {
	before := ago(0)
	stamped := s.send(s.auth(nil))
	after := time.Now()
	if stamped.Time.Before(before) || stamped.AsOf.Before(before) || stamped.Time.After(after) || stamped.AsOf.After(after) {
		s.Errorf("between %v and %v, time was %v and as_of %v", before, after, stamped.Time, stamped.AsOf)
	}
	sent := ago(23 * time.Hour).In(time.FixedZone("", -(5*60+30)*60))
	if kept := s.send(s.auth(nil).at(sent.Add(999 * time.Microsecond))).Time; !kept.Equal(sent) {
		s.Errorf("%v was kept as %v", sent, kept)
	}
}
