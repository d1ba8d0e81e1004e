package check

import (
	"strings"
	"testing"

	"example.com/velocity/internal/tools/faulttest/record"
)

// revisedStory has a payment of 100 that gains a tip, is reversed, and then meets an overtaken revision. Only spend and cards follow that.
func revisedStory() *story {
	s := newStory()
	s.Header.Features = strings.NewReplacer(
		"integer}", "integer, status: label, rev: revision}",
		"sum: amount", "sum: amount, revisions: latest, where: {status: [ok]}", "distinct: card", "distinct: card, revisions: latest, where: {status: [ok]}",
	).Replace(testFeatures)
	s.Ops, s.Faults, s.Probes, s.Returns, s.Final.Events = nil, nil, nil, nil, nil
	for i, copied := range []struct {
		name, amount, status, revision string
		spend, cards                   int64
	}{
		{"paid", "100", "ok", "", 100, 1}, {"tipped", "120", "ok", "1", 120, 1}, {"labelled", "7", "", "4", 120, 1},
		{"reversed", "120", "reversed", "3", 0, 0}, {"overtaken", "60", "ok", "2", 0, 0},
	} {
		op := s.write(copied.name, "n1", float64(1+i), "a", copied.amount, record.Stored, values(record.OK, 1, copied.spend, copied.cards))
		op.ID, op.Time, op.Duplicate = "payment", unix(1), i > 0
		op.Fields["status"], op.Fields["rev"] = copied.status, copied.revision
		s.log(copied.name)
	}
	s.read("final", "go", 70, "a", values(record.OK, 0, 0, 0))
	s.Final.Buckets = nil
	return s
}

func TestTheHighestRevisionWithASayMustCount(t *testing.T) {
	for _, tw := range []twist{
		{"nothing", "", func(*story) {}},
		{"a reply lacks its own tip", "ok", func(s *story) { s.set("tipped", "spend", 100) }},
		{"a revision without a status counts", "ok", func(s *story) { s.set("labelled", "spend", 7) }},
		{"a revision without a status withdraws", "ok", func(s *story) { s.set("labelled", "spend", 0) }},
		{"a reply has the event that it withdraws", "ok", func(s *story) { s.set("reversed", "spend", 120) }},
		{"a withdrawn member counts", "ok", func(s *story) { s.set("reversed", "cards", 1) }},
		{"an attempt is withdrawn", "ok", func(s *story) { s.set("reversed", "auths", 0) }},
		{"the last to arrive wins", "ok", func(s *story) { s.set("overtaken", "spend", 60) }},
		{"a withdrawn event returns", "ok whole", func(s *story) { s.set("final", "spend", 120) }},
		{"a bucket keeps a withdrawn event", "buckets", func(s *story) {
			s.Final.Buckets = []record.Bucket{{Feature: "spend", Key: "#a", Start: unix(0), Value: 100}}
		}},
	} {
		s := revisedStory()
		tw.change(s)
		if report := judge(t, s); strings.Join(report.Broken(), " ") != tw.breaks {
			t.Errorf("%s broke %v, want [%s]\n%v", tw.name, report.Broken(), tw.breaks, report)
		}
	}
}
