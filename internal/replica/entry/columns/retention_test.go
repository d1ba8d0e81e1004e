package columns

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// firstShard returns what turns an event into the first of some shards' row, if it has one, and counts those by the days that they are needed.
func firstShard(shards int, rowsByDays map[int64]float64) func(rows, encoded []byte) []byte {
	layout := must.Get(cluster.NewMap("", "", []cluster.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}, 3, shards, reference))
	return func(rows, encoded []byte) []byte {
		var row event.Row
		_ = row.Event.Decode(encoded) // it has just been built
		for _, part := range layout.Split(nil, &row.Event) {
			if part.Shard != 0 {
				continue
			}
			row.Groups = part.Groups
			if part.Home {
				row.Flags = event.Home
			}
			rowsByDays[reference.NeededFor(&row)/feature.Day]++
			rows = event.AppendRow(rows, row.Flags, row.Groups, encoded)
		}
		return rows
	}
}

// BenchmarkRetention packs and prunes one shard's log, and weighs its sizes by the days that it has each. Run it with -benchtime 1x.
func BenchmarkRetention(b *testing.B) {
	lean := *reference
	lean.Lean = true
	for _, shards := range []int{1, 3, 10} {
		var guestAges []int64
		if shards > 1 {
			guestAges = []int64{51 * feature.Hour, 339 * feature.Hour}
		}
		b.Run(fmt.Sprint(shards), func(b *testing.B) { weighLog(b, reference, shards, guestAges...) })
		b.Run(fmt.Sprint(shards, "-lean"), func(b *testing.B) {
			weighLog(b, &lean, shards, append(guestAges, 32*feature.Day+entry.ExpirySlack)...)
		})
	}
}

func weighLog(b *testing.B, defs *feature.Set, shards int, pruningAges ...int64) {
	s, rowsByDays := newSender(true), map[int64]float64{}
	s.share = firstShard(shards, rowsByDays)
	log := must.Get(shardlog.Open(vfs.OS, b.TempDir(), shardlog.Options{Codec: New(hasher)}))
	defer log.Close()
	s.fill(b, log)
	packAll(b, log)
	var byteDays, age int64
	for _, next := range append(pruningAges, defs.Retention()) {
		byteDays, age = byteDays+log.Size()*(next-age)/feature.Day, next
		p := shardlog.Pruning{Before: math.MaxUint64, Now: s.now() + 1 + age, Ages: []int64{age}}
		p.Edit = entry.NewPruner(defs.Heritage(nil), p.Now).Then(entry.NewUnmarker())
		if age < defs.Retention() {
			for steps, _ := log.Archive.Prunable(p); steps > 0; steps, _ = log.Archive.Prunable(p) {
				must.Succeed(b, log.Archive.Prune(p, func() {}))
			}
		}
	}
	perEvent := float64(shards) / float64(s.sent)
	b.ReportMetric(float64(byteDays)/float64(age/feature.Day)*perEvent, "B/event")
	b.ReportMetric(float64(log.Size())*perEvent, "B/event-at-the-end")
	for days, rows := range rowsByDays {
		b.ReportMetric(rows*perEvent, fmt.Sprintf("rows-of-%dd/event", days))
	}
}

func TestAGuestThatOutlastsAPruningIsSlimAndCountsAsBefore(t *testing.T) {
	s := newSender(true)
	s.share = firstShard(10, map[int64]float64{})
	rules, horizon := record.NewRules(reference, nil, hasher.Marker()), s.now()+3*feature.Day
	needed := func(data []byte) (changes []record.Change, homes, wholeGuests int) {
		must.Get(entry.EachFrame(data, func(f *entry.Frame) error {
			return event.EachRow(f.Rows, func(row *event.Row) error {
				if row.Event.Time+reference.NeededFor(row) >= horizon {
					changes = rules.AppendChanges(changes, row)
				}
				switch {
				case len(row.Event.ID()) == 0:
				case row.Flags == event.Home:
					homes++
				default:
					wholeGuests++
				}
				return nil
			})
		}))
		return changes, homes, wholeGuests
	}
	logged := s.entry()
	pruned := entry.NewPruner(reference.Heritage(nil), horizon)(shardlog.Entry{Data: logged})
	before, homesBefore, _ := needed(logged)
	after, homes, wholeGuests := needed(pruned)
	if !slices.Equal(after, before) || homes != homesBefore || wholeGuests > 0 {
		t.Errorf("%d changes of %d, %d whole homes of %d, and %d whole guests", len(after), len(before), homes, homesBefore, wholeGuests)
	}
	if entry.NewPruner(reference.Heritage(nil), horizon)(shardlog.Entry{Data: pruned}) != nil {
		t.Error("a second pruning changes it again")
	}
}
