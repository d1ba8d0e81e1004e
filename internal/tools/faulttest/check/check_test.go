package check

import (
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
)

const testFeatures = `
fields: {card: key, device: key, amount: integer}
features:
  - {name: auths, events: [auth], by: [card], window: 1m}
  - {name: spend, events: [auth], by: [card], window: 1h, bucket: 10s, sum: amount}
  - {name: cards, events: [auth], by: [device], window: 1h, bucket: 10s, distinct: card}
`

const epoch = 1_800_000_000_000 // when the story begins

func at(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
func unix(seconds float64) int64       { return epoch + at(seconds).Milliseconds() }

// A story is a small record that keeps every promise, with its requests by name.
type story struct {
	*record.Record
	op map[string]*record.Op
}

func values(status string, auths, spend, cards int64) map[string]record.Value {
	all := map[string]record.Value{}
	for name, value := range map[string]int64{"auths": auths, "spend": spend, "cards": cards} {
		v := record.Value{Status: status}
		if status != record.Unavailable {
			v.Value = new(value)
		}
		if status != record.OK {
			v.AgeMS, v.Reason = new(int64(5000)), "no_majority"
		}
		all[name] = v
	}
	return all
}

func (s *story) read(name, caller string, start float64, card string, features map[string]record.Value) *record.Op {
	op := &record.Op{Caller: caller, Start: at(start), End: at(start + 0.5)}
	op.Fields = map[string]string{"card": card, "device": "d"}
	op.AsOf, op.Features = unix(start), features
	s.op[name], s.Ops = op, append(s.Ops, op)
	return op
}

func (s *story) write(id, caller string, start float64, card, amount, outcome string, features map[string]record.Value) *record.Op {
	op := s.read(id, caller, start, card, features)
	op.ID, op.Type, op.Time, op.Outcome = strings.TrimSuffix(id, " again"), "auth", unix(start), outcome
	op.Fields["amount"] = amount
	return op
}

func (s *story) log(names ...string) {
	for _, name := range names {
		e := s.op[name].Event
		e.Fields = maps.Clone(e.Fields)
		e.Fields["card"], e.Fields["device"] = "#"+e.Fields["card"], "#"+e.Fields["device"]
		s.Final.Events = append(s.Final.Events, e)
	}
}

func (s *story) set(op, feature string, value int64) { *s.op[op].Features[feature].Value = value }

func newStory() *story {
	s := &story{op: map[string]*record.Op{}, Record: &record.Record{
		Header: record.Header{
			Began: time.UnixMilli(epoch).UTC(), Features: testFeatures, Seats: 3, CloseAfter: time.Second, FaultsKnown: true,
		},
		Faults: []*record.Fault{{
			Kind: "isolate", Nodes: []string{"n3"}, Start: at(10), End: at(20), Stranded: true, Behind: true,
		}},
		Probes: []*record.Probe{
			{Node: "n3", Start: at(15), End: at(15.1)}, {Node: "n3", Start: at(21), End: at(21.1), Ready: true},
		},
		Returns: []*record.Return{{Node: "n3", At: at(22), Needed: 7, Applied: 7}},
		Waits:   []*record.Wait{{For: "the nodes to be ready", Start: at(20), End: at(21.1)}},
		Final:   &record.Final{ReadsFrom: at(70), BucketsFrom: at(80), BucketsTo: at(81)},
	}}
	const ok, stored = record.OK, record.Stored
	s.write("first", "n1", 1, "a", "100", stored, values(ok, 1, 100, 1))
	s.write("first again", "go", 2, "a", "70", stored, values(ok, 1, 100, 1)).Duplicate = true
	s.write("refund", "n1", 11, "a", "-5", stored, values(ok, 2, 95, 1))
	s.read("stale", "n3", 12, "a", values(record.Stale, 1, 100, 1))
	s.write("lost", "n3", 13, "a", "1000", record.Unknown, values(record.Unavailable, 0, 0, 0))
	s.write("refused", "n3", 14, "a", "20000", record.Refused, values(record.Stale, 2, 20100, 1))
	s.read("read", "n2", 16, "a", values(ok, 2, 95, 1))
	for i, id := range []string{"p", "q", "r", "s"} {
		s.write(id, "n1", 30, "b", "0", stored, values(ok, int64(i+1), 0, 2)).Burst = 1
		strict := s.write("strict "+id, "n1", 40, "c", "0", stored, values(ok, int64(i+1), 0, 3))
		strict.Burst, strict.Strict = 2, true
		s.log(id, "strict "+id)
	}
	s.read("final", "go", 70, "a", values(ok, 1, 95, 3))
	s.log("first", "first again", "refund")
	bucket := func(feature, key string, start float64, value int64) record.Bucket {
		return record.Bucket{Feature: feature, Key: key, Start: unix(start), Value: value}
	}
	s.Final.Buckets = []record.Bucket{
		bucket("spend", "#a", 0, 100), bucket("spend", "#a", 10, -5), bucket("auths", "#b", 30, 4), bucket("auths", "#c", 40, 4),
		bucket("cards", "#d", 10, 1), bucket("cards", "#d", 30, 1), bucket("cards", "#d", 40, 1),
	}
	return s
}

func judge(t *testing.T, s *story) *Report {
	report, err := Record(s.Record)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestStoryKeepsAndExercisesEveryPromise(t *testing.T) {
	report := judge(t, newStory())
	if slices.ContainsFunc(report.Results, func(r Result) bool { return r.Violations > 0 || r.Checked == 0 }) {
		t.Error(report)
	}
}

// A twist changes the story, and names the promises that this breaks.
type twist struct {
	name, breaks string
	change       func(s *story)
}

var twists = []twist{
	{"an acknowledged event is missed", "ok", func(s *story) { s.set("read", "auths", 1) }},
	{"a retry counts twice", "ok", func(s *story) { s.set("first again", "auths", 2) }},
	{"a reply leaves out its own event", "ok", func(s *story) { s.set("first", "auths", 0) }},
	{"an event counts before it is sent", "ok", func(s *story) { s.set("refund", "auths", 3) }},
	{"a refused amount is summed", "ok", func(s *story) { s.set("read", "spend", 20095) }},
	{"a refund is missed", "ok", func(s *story) { s.set("refund", "spend", 100) }},
	{"a member counts twice", "ok", func(s *story) { s.set("read", "cards", 2) }},
	{"a member is missed", "ok", func(s *story) { s.set("strict p", "cards", 2) }},
	{"a window keeps an old event", "ok whole", func(s *story) { s.set("final", "auths", 3) }},
	{"a window drops an event early", "ok whole", func(s *story) { s.set("final", "auths", 0) }},
	{"an unknown event counts for a while", "", func(s *story) { s.set("read", "auths", 3) }},
	{"a live read takes the later copy", "ok", func(s *story) { s.set("read", "spend", 65) }},
	{"a reply takes its own later copy", "ok", func(s *story) { s.set("first again", "spend", 70) }},
	{"a stale value is older than it says", "stale", func(s *story) { *s.op["stale"].Features["auths"].AgeMS = 100 }},
	{"a stale value is too high", "stale", func(s *story) { s.set("stale", "auths", 3) }},
	{"unavailable comes with a zero", "flagged", func(s *story) {
		s.op["lost"].Features["auths"] = record.Value{
			Status: record.Unavailable, Value: new(int64), AgeMS: new(int64), Reason: "timeout",
		}
	}},
	{"stale comes without an age", "flagged", func(s *story) {
		s.op["stale"].Features["cards"] = record.Value{Status: record.Stale, Value: new(int64(1)), Reason: "timeout"}
	}},
	{"stale comes without a reason", "flagged", func(s *story) {
		s.op["stale"].Features["cards"] = record.Value{Status: record.Stale, Value: new(int64(1)), AgeMS: new(int64(5000))}
	}},
	{"stale comes without a value", "flagged", func(s *story) {
		s.op["stale"].Features["cards"] = record.Value{Status: record.Stale, AgeMS: new(int64(5000)), Reason: "timeout"}
	}},
	{"unavailable comes without a reason", "flagged", func(s *story) {
		s.op["lost"].Features["auths"] = record.Value{Status: record.Unavailable, AgeMS: new(int64)}
	}},
	{"an age excuses a low ok value", "ok", func(s *story) {
		s.op["read"].Features["auths"] = record.Value{Status: record.OK, Value: new(int64(1)), AgeMS: new(int64(10_000))}
	}},
	{"as_of lies in the past", "flagged", func(s *story) { s.op["read"].AsOf = unix(10) }},
	{"a feature is left out", "flagged", func(s *story) { delete(s.op["read"].Features, "cards") }},
	{"a wrong as_of excuses a zero", "flagged", func(s *story) { s.op["read"].AsOf = unix(200); s.set("read", "auths", 0) }},
	{"a retry isn't recognized", "duplicate", func(s *story) { s.op["first again"].Duplicate = false }},
	{"a new id is called a duplicate", "duplicate", func(s *story) { s.op["refund"].Duplicate = true }},
	{"three attempts pass a limit of two", "", func(s *story) { s.set("r", "auths", 2) }},
	{"four attempts pass a limit of two", "limit", func(s *story) { s.set("r", "auths", 2); s.set("s", "auths", 2) }},
	{"three strict attempts pass a limit of two", "strict", func(s *story) { s.set("strict r", "auths", 2) }},
	{"an acknowledged copy isn't logged", "durable", func(s *story) {
		s.Final.Events = slices.DeleteFunc(s.Final.Events, func(e record.Event) bool { return e.Fields["amount"] == "70" })
	}},
	{"a refused event is logged", "refused whole buckets", func(s *story) { s.log("refused") }},
	{"the log changes an event's key", "durable genuine buckets", func(s *story) { s.Final.Events[2].Fields["device"] = "#x" }},
	{"the log changes an event's type", "durable genuine buckets", func(s *story) { s.Final.Events[2].Type = "login" }},
	{"the log lists a copy twice", "genuine", func(s *story) { s.log("first") }},
	{"an unknown event is on a key but not in the log", "whole", func(s *story) { s.set("final", "auths", 2) }},
	{"an unknown event is in the log but not on every key", "whole", func(s *story) {
		s.log("lost")
		s.set("final", "auths", 2)
		s.Final.Buckets[1].Value = 995
	}},
	{"a bucket takes the later copy", "buckets", func(s *story) { s.Final.Buckets[0].Value = 70 }},
	{"a bucket is missing", "buckets", func(s *story) { s.Final.Buckets = s.Final.Buckets[1:] }},
	{"a bucket is listed twice", "buckets", func(s *story) { s.Final.Buckets = append(s.Final.Buckets, s.Final.Buckets[0]) }},
	{"a member stays in an earlier bucket", "buckets", func(s *story) { s.Final.Buckets[4].Start = unix(0) }},
	{"the audit complains", "audit", func(s *story) { s.Final.AuditError = "exit status 1" }},
	{"a healthy node flags a value", "available", func(s *story) { s.op["stale"].Caller = "n1" }},
	{"the Go client's write fails", "available", func(s *story) { s.op["lost"].Caller = record.GoClient }},
	{"a write fails before an outage", "available", func(s *story) {
		s.op["lost"].Caller, s.Faults = record.GoClient, append(s.Faults, &record.Fault{Start: at(50), End: at(60), Outage: true})
	}},
	{"a write fails after an outage", "available", func(s *story) {
		s.op["lost"].Caller, s.Faults = record.GoClient, append(s.Faults, &record.Fault{Start: at(4), End: at(5), Outage: true})
	}},
	{"a hurried write fails", "", func(s *story) { s.op["lost"].Caller, s.op["lost"].Hurried = record.GoClient, true }},
	{"a write fails in an outage", "", func(s *story) { s.op["lost"].Caller, s.Faults[0].Outage = record.GoClient, true }},
	{"the minority acknowledges", "minority", func(s *story) { s.op["refund"].Caller = "n3" }},
	{"the minority acknowledges, and flags every value", "minority", func(s *story) {
		s.op["refund"].Caller, s.op["refund"].Features = "n3", values(record.Unavailable, 0, 0, 0)
	}},
	{"the minority calls a value ok", "minority", func(s *story) { s.op["read"].Caller = "n3" }},
	{"the minority never refuses", "minority", func(s *story) { s.op["refused"].Outcome = record.Unknown }},
	{"a node is ready while cut off", "ready", func(s *story) { s.Probes[0].Ready = true }},
	{"a node is ready with entries to apply", "ready", func(s *story) { s.Returns[0].Applied = 6 }},
	{"a node never returns", "recovers", func(s *story) { s.Waits[0].Error = "n3 is not ready" }},
	{"the run is cut short", "recovers", func(s *story) { s.Final = nil }},
}

func TestEachTwistBreaksItsPromises(t *testing.T) {
	for _, tw := range twists {
		t.Run(tw.name, func(t *testing.T) {
			s := newStory()
			tw.change(s)
			if report := judge(t, s); strings.Join(report.Broken(), " ") != tw.breaks {
				t.Errorf("broke %v, want [%s]\n%v", report.Broken(), tw.breaks, report)
			}
		})
	}
}

func TestEveryPromiseCanBeBroken(t *testing.T) {
	for _, p := range promises {
		if !slices.ContainsFunc(twists, func(tw twist) bool { return slices.Contains(strings.Fields(tw.breaks), p.name) }) {
			t.Errorf("no twist breaks %s", p.name)
		}
	}
}

func TestRecordSurvivesItsFile(t *testing.T) {
	s, path := newStory(), filepath.Join(t.TempDir(), "record.jsonl")
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	s.Header.Version = loaded.Header.Version
	if !reflect.DeepEqual(loaded, s.Record) {
		t.Errorf("loaded %+v, want %+v", loaded, s.Record)
	}
}
