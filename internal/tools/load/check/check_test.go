package check_test

import (
	"slices"
	"testing"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	start     = 20_000 * feature.Day // on the edge of every bucket
	preloaded = 1000
)

// A story drives a checker that has one feature, by hand.
type story struct {
	*testing.T
	checker *check.Checker
	now     int64
}

type attempt struct {
	check.Attempt
	request traffic.Request
	event   *check.Event
}

func schemaOf(t *testing.T, features string) *traffic.Schema {
	t.Helper()
	definitions, err := featurefile.Parse("test", []byte(
		"fields: {card: key, device: key, amount: integer, country: label, colour: label, outcome: label, rev: revision}\nfeatures: ["+features+"]"))
	if err != nil {
		t.Fatal(err)
	}
	schema, err := traffic.NewSchema(definitions)
	if err != nil {
		t.Fatal(err)
	}
	return schema
}

func newStory(t *testing.T, definition string) *story {
	schema := schemaOf(t, "{name: f, events: [auth, login], "+definition+"}")
	return &story{t, check.New(schema, 0, preloaded), start}
}

// auth is an event of 10 from GB, on a tracked device and a card that isn't tracked.
func auth(card uint64, time int64) traffic.Request {
	return traffic.Request{
		Time: time, Values: [traffic.FieldCount]uint64{traffic.Card: card, traffic.Device: 1, traffic.Amount: 10},
		Present: 1<<traffic.Card | 1<<traffic.Device | 1<<traffic.Amount | 1<<traffic.Country, Tracked: 1 << traffic.Device,
	}
}

func read(card uint64) traffic.Request {
	request := auth(card, start)
	request.Class = traffic.Read
	return request
}

func (s *story) sendCopy(request traffic.Request, event *check.Event) *attempt {
	a := &attempt{request: request, event: event}
	s.checker.Begin(&a.Attempt, &a.request, event, s.now)
	return a
}

func (s *story) send(request traffic.Request) *attempt { return s.sendCopy(request, &check.Event{}) }

func (s *story) end(a *attempt, outcome answer.Outcome, value answer.Value) error {
	reply := traffic.Reply{Outcome: outcome, Duplicate: true, AsOf: s.now, Values: []answer.Value{value}}
	return s.checker.End(&a.Attempt, &reply, s.now).Wrong
}

func (s *story) ack(a *attempt) *attempt {
	s.Helper()
	if err := s.end(a, answer.Stored, answer.Value{Status: answer.Unavailable}); err != nil {
		s.Fatal(err)
	}
	return a
}

// allows checks that exactly the values from least to most pass, among those up to 50.
func (s *story) allows(a *attempt, least, most int64) {
	s.Helper()
	for value := int64(-1); value <= 50; value++ {
		err := s.end(a, answer.Unknown, answer.Value{Status: answer.OK, Value: value})
		if (err == nil) != (value >= least && value <= most) {
			s.Fatalf("%d got the verdict %v; want only %d to %d to pass", value, err, least, most)
		}
	}
}

func TestBoundsAreWhatWasAcknowledgedBeforeAndSentBefore(t *testing.T) {
	s := newStory(t, "by: [device], window: 1m")
	s.ack(s.send(auth(1, start)))
	slow := s.send(auth(1, start))
	scored := s.send(auth(1, start))
	s.ack(slow)
	s.send(auth(1, start))
	s.allows(scored, 2, 4)
	s.allows(s.send(read(1)), 2, 4)
}

func TestTheWindowFollowsAsOf(t *testing.T) {
	s := newStory(t, "by: [device], window: 1m, sum: amount")
	s.ack(s.send(auth(1, start)))
	s.now = start + feature.Minute + 999
	a := s.send(auth(1, s.now))
	s.allows(a, 20, 20)
	s.now++
	s.allows(a, 10, 10)
}

func TestAnEventBeforeTheWindowCountsOnlyInItsOwnReply(t *testing.T) {
	s := newStory(t, "by: [device], window: 1m")
	late := s.send(auth(1, start-feature.Hour))
	s.allows(late, 1, 1)
	s.ack(late)
	s.allows(s.send(read(1)), 0, 0)
}

func TestARetryCountsOnceAtEitherTime(t *testing.T) {
	for _, kind := range []string{"", ", distinct: card"} {
		s := newStory(t, "by: [device], window: 1m"+kind)
		first := s.ack(s.send(auth(1, start)))
		s.now += 30 * feature.Second
		s.allows(s.sendCopy(auth(1, s.now), first.event), 1, 1)
		s.allows(s.send(read(1)), 1, 1)
		s.now += 40 * feature.Second
		s.allows(s.send(read(1)), 0, 1)
		s.now += 40 * feature.Second
		s.allows(s.send(read(1)), 0, 0)
	}
}

func TestDistinctCountsEachMemberOnceForAsLongAsItReturns(t *testing.T) {
	s := newStory(t, "by: [device], window: 1m, distinct: card")
	for range 20 {
		s.now += 50 * feature.Second
		for _, card := range []uint64{1, 1, 2} {
			s.ack(s.send(auth(card, s.now)))
		}
		s.allows(s.send(read(1)), 2, 2)
	}
	s.allows(s.send(auth(2, s.now)), 2, 2)
	s.allows(s.send(auth(3, s.now)), 3, 3)
	s.allows(s.send(read(1)), 2, 3)
}

func TestAFilterLeavesEventsOut(t *testing.T) {
	s := newStory(t, "by: [device], window: 1m, where: {country: [FR]}")
	french := auth(1, start)
	french.Values[traffic.Country] = uint64(slices.Index(traffic.Countries, "FR"))
	s.ack(s.send(french))
	s.allows(s.send(auth(1, start)), 1, 1)
}

func TestAKeyWithUnknownHistoryHasOnlyALowerBound(t *testing.T) {
	s := newStory(t, "by: [card], window: 30d")
	s.allows(s.send(auth(preloaded, start)), 2, 50)
	s.allows(s.send(read(preloaded)), 1, 50)
	s.allows(s.send(auth(preloaded+1, start)), 1, 50)
}

func TestAStaleValueMayBeLowButNotHigh(t *testing.T) {
	s := newStory(t, "by: [device], window: 1m")
	s.ack(s.send(auth(1, start)))
	a := s.send(read(1))
	if err := s.end(a, "", answer.Value{Status: answer.Stale}); err != nil {
		t.Error(err)
	}
	if s.end(a, "", answer.Value{Status: answer.Stale, Value: 2}) == nil {
		t.Error("a stale value counted an event that was never sent, and passed")
	}
}

func TestOtherBrokenPromises(t *testing.T) {
	one := []answer.Value{{Status: answer.OK, Value: 1}}
	for name, reply := range map[string]traffic.Reply{
		"missing feature":      {Outcome: answer.Stored, Duplicate: true, AsOf: start, Values: []answer.Value{{}}},
		"unnoticed duplicate":  {Outcome: answer.Stored, AsOf: start, Values: one},
		"as_of long ago":       {Outcome: answer.Stored, Duplicate: true, AsOf: start - feature.Hour, Values: one},
		"as_of far in advance": {Outcome: answer.Stored, Duplicate: true, AsOf: start + feature.Hour, Values: one},
	} {
		s := newStory(t, "by: [device], window: 1m")
		a := s.sendCopy(auth(1, start), s.ack(s.send(auth(1, start))).event)
		if s.checker.End(&a.Attempt, &reply, start).Wrong == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestFeaturesThatCannotBeWorkedOutAreNamed(t *testing.T) {
	checker := check.New(schemaOf(t, `{name: known, events: [auth, login], by: [card], window: 1m},
		{name: coloured, events: [auth], by: [card], window: 1m, where: {colour: [red]}}`), 0, 0)
	if !slices.Equal(checker.Skipped, []string{"coloured"}) {
		t.Errorf("skipped %v", checker.Skipped)
	}
}

// The feature goes on counting the declined copy. But only such a copy's own reply has an event from before the window.
func TestARevisionThatAFeatureIgnoresNeedNotBringItsEventIntoTheWindow(t *testing.T) {
	for age, want := range map[int64]bool{0: false, 10 * feature.Minute: true} {
		s := newStory(t, "by: [device], window: 1m, where: {outcome: [declined]}")
		declined := auth(1, start-age)
		declined.Present, declined.Values[traffic.Outcome] = declined.Present|1<<traffic.Outcome, 1
		for declined.Revision().Values[traffic.Outcome] == 1 {
			declined.ID++
		}
		revision := s.sendCopy(declined.Revision(), s.ack(s.send(declined)).event)
		if err := s.end(revision, answer.Stored, answer.Value{Status: answer.OK}); (err == nil) != want {
			t.Errorf("for an event %d ms old, a value of 0 got the verdict %v", age, err)
		}
	}
}
