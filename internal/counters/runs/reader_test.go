package runs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

func someMembersShape() *record.Shape {
	for slot := uint8(0); ; slot++ {
		members := rules.InSlot(slot).Members[:]
		if i := slices.IndexFunc(members, func(s *record.Shape) bool { return s != nil }); i >= 0 {
			return members[i]
		}
	}
}

func TestLatestHasTheWholeRecordsLastBucketsAndOftenReadsOneRun(t *testing.T) {
	t.Parallel()
	const members, runs = 2000, 6
	folder, random, shape := newFolder(simfs.New(1)), rand.New(rand.NewPCG(1, 1)), someMembersShape()
	set, counted := must.Get(folder.Open()), make([][]int64, members)
	var editor record.Editor
	for run := range int64(runs) {
		w := folder.NewWriter(host.Batch, Info{After: set.Through(), Through: set.Through() + 1}, 0)
		w.Begin(Members, members)
		for member := range counted {
			var part []byte
			for range random.IntN(3) {
				e, times := record.Edit{Time: now + run*feature.Minute + random.Int64N(feature.Minute), Features: shape.Features()}, counted[member]
				if random.IntN(4) == 0 { // it is late
					e.Time -= random.Int64N(3 * feature.Minute)
				}
				counted[member] = append(times, e.Time)
				if len(times) > 0 && random.IntN(4) == 0 {
					e.Time, e.Undo, counted[member] = times[len(times)-1], true, times[:len(times)-1]
				}
				part = editor.Apply(nil, part, shape, &e, 0)
			}
			if part != nil {
				must.Succeed(t, w.AddRecord(event.Hash{Hi: uint64(member) << 50}, shape, part))
			}
		}
		w.Begin(Keys, 0)
		set = append(set, must.Get(w.Finish(nil)))
	}
	reader, partial := set.NewReader(rules, 0), 0
	for member := range uint64(members) {
		key := event.Hash{Hi: member << 50}
		whole := slices.Clone(must.Get(reader.Record(Members, key)))
		latest := must.Get(reader.Latest(key))
		if got, want := shape.LastBuckets(latest, 0), shape.LastBuckets(whole, 0); got != want {
			t.Fatalf("member %d has the last buckets %v, and not %v", member, got, want)
		}
		if len(latest) < len(whole) {
			partial++
		}
	}
	if partial < members/4 {
		t.Errorf("only %d of %d members were read from one run", partial, members)
	}
}

func TestAPartThatTakesItsNewestEventBackSupersedesNothing(t *testing.T) {
	shape := someMembersShape()
	part := new(record.Editor).Apply(nil, nil, shape, &record.Edit{Time: now, Features: shape.Features(), Undo: true}, 0)
	if shape.Supersedes(part, shape.Until(now)) {
		t.Error("the earlier parts say where the member was before")
	}
}
