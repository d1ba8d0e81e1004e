package check

import (
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/tools/faulttest/record"
)

// newStoryWithChanges has card a erased from 50 to 51 s, and spend dropped and added again from 15 to 17 s.
func newStoryWithChanges() *story {
	s := newStory()
	s.Faults = append(s.Faults,
		&record.Fault{Start: at(15), End: at(17), Dropped: []string{"spend"}},
		&record.Fault{Start: at(15), End: at(17), Added: []string{"spend"}},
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

func (s *story) backfill() *record.Fault {
	return s.Faults[slices.IndexFunc(s.Faults, func(f *record.Fault) bool { return f.Added != nil })]
}

// race sends an event with the erased card during the erasure, and sets what that card reads just afterwards.
func (s *story) race(keeps bool, auths int64) {
	op := s.write("race", "n1", 50.2, "a", "0", record.Stored, values(record.OK, 1, 0, 0))
	delete(op.Fields, "device")
	delete(op.Features, "cards")
	row := record.Event{ID: op.ID, Type: op.Type, Time: op.Time, Fields: map[string]string{"amount": "0"}}
	if keeps {
		row.Fields["card"] = "#a"
		s.set("final", "auths", 1)
		s.Final.Buckets = append(s.Final.Buckets, record.Bucket{Feature: "auths", Key: "#a", Start: unix(50), Value: 1})
	}
	s.Final.Events = append(s.Final.Events, row)
	s.set("after", "auths", auths)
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
	{"a write is flagged before the erasure", "available", func(s *story) { s.flag("refund", "auths", "erasing") }},
	{"a retry isn't known before the erasure", "duplicate", func(s *story) { s.op["first again"].Duplicate = false }},
	{"a key that never had the member is flagged", "available", func(s *story) {
		s.op["after"].Fields["device"] = "other"
		s.flag("after", "cards", "erasing")
	}},
	{"an erased key is flagged, though it hasn't been used since", "available", func(s *story) { s.flag("after", "auths", "erasing") }},
	{"so is a dated replay", "available", func(s *story) { s.replayRefund(); s.flag("refund again", "auths", "erasing") }},
	{"a key that has been used since is flagged", "", func(s *story) { s.race(true, 1); s.flag("after", "auths", "erasing") }},
	{"an event during the erasure keeps the identifier", "", func(s *story) { s.race(true, 1) }},
	{"it loses it", "", func(s *story) { s.race(false, 0) }},
	{"it keeps it, but doesn't count for a while", "ok", func(s *story) { s.race(true, 0) }},
	{"it loses it, but counts for a while", "ok", func(s *story) { s.race(false, 1) }},
	{"a dropped feature is missing", "", func(s *story) { delete(s.op["read"].Features, "spend") }},
	{"another feature is missing", "flagged", func(s *story) { delete(s.op["read"].Features, "auths") }},
	{"a feature is flagged during its backfill", "", func(s *story) { s.flag("read", "spend", "backfilling") }},
	{"another feature is flagged", "available", func(s *story) { s.flag("read", "auths", "backfilling") }},
	{"a feature is flagged after its backfill", "available", func(s *story) { s.flag("after", "spend", "backfilling") }},
	{"a caller still asks for a dropped feature", "", func(s *story) { s.flag("read", "spend", "catching_up") }},
	{"a dropped feature excuses another reason", "available", func(s *story) { s.flag("read", "spend", "timeout") }},
	{"a backfill gives a stale value", "available", func(s *story) {
		s.op["read"].Features["spend"] = record.Value{Status: record.Stale, Value: new(int64(95)), AgeMS: new(int64), Reason: "backfilling"}
	}},
	{"a backfill begins before its feature is added", "available", func(s *story) {
		s.backfill().Start = at(16.8)
		s.flag("read", "spend", "backfilling")
	}},
	{"a feature is missing after its backfill", "flagged", func(s *story) { s.backfill().End = at(15.5); delete(s.op["read"].Features, "spend") }},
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
