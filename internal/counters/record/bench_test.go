package record

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// histories say how many events a key has had, and how far apart.
var histories = []struct {
	name        string
	events, gap int64
}{{"fresh", 0, 0}, {"second", 1, 5 * feature.Hour}, {"regular", 40, 17 * feature.Hour}, {"hot", 3000, 1000}}

func benchmarkShapes(b *testing.B, run func(b *testing.B, shape *Shape, record []byte, e *Edit)) {
	shapes := map[string]*Shape{"card": newShape(featurefile.Reference().Groups[0])}
	names := []string{"card"}
	for _, kind := range []string{"sum: n", "max: n", "last_seen: true", "avg: n", "stddev: n"} {
		file := "fields: {k: key, n: integer}\nfeatures: [{name: f, events: e, by: k, window: 30d, " + kind + "}]"
		names, shapes[kind] = append(names, kind), newShape(must.Get(featurefile.Parse("test", []byte(file))).Groups[0])
	}
	for _, name := range names {
		for _, h := range histories {
			var edits []Edit
			for n := range h.events {
				edits = append(edits, Edit{Time: now - (h.events-n)*h.gap, Features: 0xff, Amounts: [2]int64{1000 + n*37%5000}})
			}
			b.Run(name+"/"+h.name, func(b *testing.B) {
				run(b, shapes[name], applyAll(shapes[name], edits), &Edit{Time: now + 5000, Features: 0xff, Amounts: [2]int64{1299}})
			})
		}
	}
}

func BenchmarkCountAndRead(b *testing.B) {
	benchmarkShapes(b, func(b *testing.B, shape *Shape, record []byte, e *Edit) {
		var x Editor
		var v Values
		var edited []byte
		for b.Loop() {
			edited = x.Count(edited[:0], &v, record, shape, e, now, e.Time)
		}
	})
}

// BenchmarkCountAgain has each edit in the same second as the last.
func BenchmarkCountAgain(b *testing.B) {
	benchmarkShapes(b, func(b *testing.B, shape *Shape, record []byte, e *Edit) {
		var x Editor
		var v Values
		var edited []byte
		record = x.Apply(nil, record, shape, e, now)
		for b.Loop() {
			edited = x.Count(edited[:0], &v, record, shape, e, now, e.Time)
		}
	})
}

func BenchmarkMerge(b *testing.B) {
	benchmarkShapes(b, func(b *testing.B, shape *Shape, record []byte, e *Edit) {
		var x Editor
		var merged []byte
		later := x.Apply(nil, nil, shape, e, now)
		for b.Loop() {
			merged = x.Merge(merged[:0], record, later, shape, now)
		}
	})
}

// BenchmarkChanges finds and describes the five keys of an auth, and its member.
func BenchmarkChanges(b *testing.B) {
	hasher := event.NewHasher(nil)
	rules := NewRules(featurefile.Reference(), nil, hasher.Marker())
	var built event.Builder
	for number, field := range rules.Defs.Fields {
		if field.Type == feature.Integer {
			built.SetInteger(uint8(number), 1299)
		} else if field.Type != feature.Label {
			built.SetIdentifier(uint8(number), hasher.Identifier([]byte(field.Name)))
		}
	}
	row := event.Row{Groups: 0b111101}
	must.Succeed(b, row.Event.Decode(built.Append(nil, hasher, event.Head{ID: "a", Time: now, Version: 1})))
	var changes []Change
	for b.Loop() {
		changes = rules.AppendChanges(changes[:0], &row)
		rules.Member(&changes[1], 2)
	}
}
