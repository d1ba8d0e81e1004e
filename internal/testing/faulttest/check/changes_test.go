package check

import (
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/faulttest/record"
)

// newStoryWithChanges has card a erased from 50 to 51 s, and spend dropped and added again from 15 to 17 s.
func newStoryWithChanges() *story {
	s := newStory()
	s.Faults = append(s.Faults,
		&record.Fault{Start: at(15), End: at(17), Dropped: []string{"spend"}},
		&record.Fault{Start: at(50), End: at(51), Erased: map[string]string{"card": "a"}},
		&record.Fault{Start: at(50), End: at(55), Correcting: true})
	s.read("during", "n1", 50.2, "a", values(record.OK, 2, 95, 3))
	s.read("after", "n1", 52, "a", values(record.OK, 0, 0, 2))
	s.op["final"].Features = values(record.OK, 0, 0, 2)
	for _, e := range s.Final.Events {
		if e.Fields["card"] == "#a" {
			delete(e.Fields, "card")
		}
	}
	s.Final.Buckets = slices.DeleteFunc(s.Final.Buckets, func(b record.Bucket) bool { return b.Start < unix(30) })
	return s
}

func (s *story) flag(op, feature, reason string) {
	s.op[op].Features[feature] = record.Value{Status: record.Unavailable, AgeMS: new(int64), Reason: reason}
}

func (s *story) replayRefund() {
	op := s.write("refund again", "n1", 51.2, "a", "-5", record.Stored, values(record.OK, 1, -5, 2))
	op.Time, op.Duplicate = s.op["refund"].Time, true
}

var twistsOfChanges = []twist{
	{"nothing goes wrong", "", func(*story) {}},
	{"an erasure takes effect before it returns", "", func(s *story) { s.set("during", "auths", 0) }},
	{"an erasure takes effect before it begins", "ok", func(s *story) { s.set("read", "auths", 0) }},
	{"an erased key still counts", "ok", func(s *story) { s.set("after", "auths", 1) }},
	{"an erased member still counts", "ok", func(s *story) { s.set("after", "cards", 3) }},
	{"an erasure takes another member", "ok", func(s *story) { s.set("after", "cards", 1) }},
	{"a replay counts in its own reply", "", (*story).replayRefund},
	{"a replay brings the identifier back", "ok", func(s *story) { s.replayRefund(); s.set("after", "auths", 1) }},
	{"a new event loses the identifier", "ok durable", func(s *story) {
		s.write("new", "n1", 51.2, "a", "0", record.Stored, values(record.OK, 1, 0, 3))
	}},
	{"the log keeps the identifier", "durable genuine buckets", func(s *story) { s.Final.Events[len(s.Final.Events)-1].Fields["card"] = "#a" }},
	{"members wait for their correction", "", func(s *story) { s.flag("after", "cards", "erasing") }},
	{"members are never corrected", "available", func(s *story) { s.flag("final", "cards", "erasing") }},
	{"an erasure excuses another reason", "available", func(s *story) { s.flag("after", "cards", "timeout") }},
	{"a dropped feature is missing", "", func(s *story) { delete(s.op["read"].Features, "spend") }},
	{"another feature is missing", "flagged", func(s *story) { delete(s.op["read"].Features, "auths") }},
	{"a feature is flagged during its backfill", "", func(s *story) { s.flag("read", "spend", "backfilling") }},
	{"another feature is flagged", "available", func(s *story) { s.flag("read", "auths", "backfilling") }},
	{"a feature is flagged after its backfill", "available", func(s *story) { s.flag("after", "spend", "backfilling") }},
	{"a feature is ok before its backfill has ended", "ok", func(s *story) { s.set("read", "spend", 0) }},
}

func TestOperatorsChangesExcuseOnlyWhatTheyCause(t *testing.T) {
	for _, tw := range twistsOfChanges {
		s := newStoryWithChanges()
		tw.change(s)
		if report := judge(t, s); strings.Join(report.Broken(), " ") != tw.breaks {
			t.Errorf("%s: broke %v, want [%s]\n%v", tw.name, report.Broken(), tw.breaks, report)
		}
	}
}
