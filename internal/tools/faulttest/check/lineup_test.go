package check

import (
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/tools/faulttest/record"
)

const pickingFeatures = `
fields: {card: key, device: key, amount: integer}
features:
  - {name: last, events: [auth], by: [card], window: 1m, last: amount}
  - {name: second, events: [auth], by: [card], window: 1m, last: amount, nth: 2}
  - {name: same, events: [auth], by: [card], window: 1m, same: device, of_last: 2}
  - {name: largest, events: [auth], by: [card], window: lifetime, max: amount}
  - {name: first, events: [auth], by: [card], window: lifetime, first_seen: true}
`

// pickingStory has three payments, of which the last to arrive is the oldest, and a read once they have left the short window.
func pickingStory() *story {
	s := newStory()
	s.Header.Features = pickingFeatures
	s.Ops, s.Faults, s.Probes, s.Returns, s.Final.Events, s.Final.Buckets = nil, nil, nil, nil, nil, nil
	ok := func(numbers ...int64) map[string]record.Value {
		all := map[string]record.Value{}
		for i, name := range []string{"last", "second", "same", "largest", "first"} {
			if all[name] = (record.Value{Status: record.OK}); numbers[i] >= 0 {
				all[name] = record.Value{Status: record.OK, Value: new(numbers[i])}
			}
		}
		return all
	}
	s.write("one", "n1", 2, "a", "30", record.Stored, ok(30, -1, 1, 30, 0))
	s.write("two", "n1", 3, "a", "20", record.Stored, ok(20, 30, 2, 30, 1000))
	s.write("late", "n1", 4, "a", "50", record.Stored, ok(20, 30, 2, 50, 3000)).Time = unix(1)
	s.read("final", "go", 70, "a", ok(-1, -1, 0, 50, 69000))
	s.log("one", "two", "late")
	return s
}

func TestAPickedValueMustBeThatOfTheRightEvent(t *testing.T) {
	give := func(op, feature string, v record.Value) func(*story) {
		return func(s *story) { s.op[op].Features[feature] = v }
	}
	for _, tw := range []twist{
		{"nothing", "", func(*story) {}},
		{"the last to arrive is last", "ok", func(s *story) { s.set("late", "last", 50) }},
		{"the second is the last", "ok", func(s *story) { s.set("late", "second", 20) }},
		{"a second is missing", "ok", give("two", "second", record.Value{Status: record.OK})},
		{"a last outlives its window", "ok whole", give("final", "last", record.Value{Status: record.OK, Value: new(int64(20))})},
		{"a same looks too far", "ok", func(s *story) { s.set("late", "same", 3) }},
		{"a same misses an event", "ok", func(s *story) { s.set("two", "same", 1) }},
		{"a same is null", "flagged", give("two", "same", record.Value{Status: record.OK})},
		{"a same lacks a field that it has", "flagged",
			give("two", "same", record.Value{Status: record.Unavailable, Reason: record.MissingField, AgeMS: new(int64(0))})},
		{"a lifetime forgets its largest", "ok whole", func(s *story) { s.set("final", "largest", 30) }},
		{"a lifetime forgets its first", "ok whole", func(s *story) { s.set("final", "first", 68000) }},
		{"a lifetime has an event that nobody sent", "ok whole", func(s *story) { s.set("final", "largest", 51) }},
	} {
		s := pickingStory()
		tw.change(s)
		if report := judge(t, s); strings.Join(report.Broken(), " ") != tw.breaks {
			t.Errorf("%s broke %v, want [%s]\n%v", tw.name, report.Broken(), tw.breaks, report)
		}
	}
}

func TestASameIsErasingOnlyForAReplayThatHasLostItsField(t *testing.T) {
	replay := func(s *story) *record.Op {
		op := s.write("two again", "n1", 20, "a", "20", record.Stored, map[string]record.Value{})
		op.Time = s.op["two"].Time
		return op
	}
	for _, c := range []struct {
		name    string
		send    func(*story) *record.Op
		erased  string
		feature string
		excused bool
	}{
		{"a replay", replay, "d", "same", true},
		{"a replay's other feature", replay, "d", "last", false},
		{"a replay with another device", replay, "other", "same", false},
		{"a new event", func(s *story) *record.Op {
			return s.write("new", "n1", 20, "a", "20", record.Stored, map[string]record.Value{})
		}, "d", "same", false},
		{"a read", func(s *story) *record.Op { return s.read("read", "n1", 20, "a", map[string]record.Value{}) }, "d", "same", false},
	} {
		s := pickingStory()
		s.Faults = append(s.Faults, &record.Fault{Start: at(10), End: at(11), Erased: map[string]string{"device": c.erased}})
		op := c.send(s)
		op.Features[c.feature] = record.Value{Status: record.Unavailable, AgeMS: new(int64), Reason: "erasing"}
		if report := judge(t, s); slices.Contains(report.Broken(), "available") == c.excused {
			t.Errorf("%s: excused is not %t\n%v", c.name, c.excused, report)
		}
	}
}

func TestAValueIsCorrectingOnlyOnceThreeCopiesMayHaveBeenTakenBack(t *testing.T) {
	for _, c := range []struct {
		name    string
		copies  []string
		earlier int64
		card    string
		excused bool
	}{
		{"three earlier copies", []string{"one", "two", "late"}, 1, "a", true},
		{"two", []string{"one", "two"}, 1, "a", false},
		{"one of them three times", []string{"late", "late", "late"}, 1, "a", false},
		{"copies that agree", []string{"late", "late", "late"}, 0, "a", false},
		{"copies on another key", []string{"one", "two", "late"}, 1, "b", false},
	} {
		s := pickingStory()
		for _, id := range c.copies {
			again := s.write(id+" again", "n1", 20, c.card, s.op[id].Fields["amount"], record.Stored, map[string]record.Value{})
			again.ID, again.Time = id, unix(1)-c.earlier
		}
		s.flag("final", "largest", "correcting")
		if report := judge(t, s); slices.Contains(report.Broken(), "available") == c.excused {
			t.Errorf("%s: excused is not %t\n%v", c.name, c.excused, report)
		}
	}
}
