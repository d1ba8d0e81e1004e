package record

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func everyKind() *Shape {
	var features []*feature.Feature
	for _, f := range []feature.Feature{
		{Name: "count"}, {Name: "sum", Kind: feature.Sum, Of: "n"}, {Name: "max", Kind: feature.Max, Of: "n"},
		{Name: "distinct", Kind: feature.Distinct, Of: "m"}, {Name: "first", Kind: feature.FirstSeen}, {Name: "last", Kind: feature.LastSeen},
	} {
		f.Events, f.By, f.Window, f.Bucket = []string{"e"}, []string{"k"}, 6*feature.Hour, feature.Minute
		features = append(features, &f)
	}
	fields := []feature.Field{{Name: "k", Type: feature.Key}, {Name: "m", Type: feature.Key}, {Name: "n", Type: feature.Integer}}
	return newShape(must.Get(feature.New(fields, features, feature.Day)).Groups[0])
}

func TestARecordInPagesIsTheSameAsInOnePiece(t *testing.T) {
	shape, random := everyKind(), rand.New(rand.NewPCG(1, 1))
	var x Editor
	var whole []byte
	var made []Edit
	paged, unsure := x.Page(nil, shape, now), 0
	for i := range 12_000 {
		horizon := now + int64(i)*3*feature.Second
		past := func() int64 { return horizon - random.Int64N(7*feature.Hour) }
		e := Edit{Time: past(), Features: uint8(random.IntN(64))}
		amount := int64(random.Uint64()) >> random.IntN(64)
		e.Amounts = [2]int64{amount, amount}
		if undoing := i/2000%2 == 1; undoing && len(made) > 0 {
			e, made = made[len(made)-1], made[:len(made)-1]
			e.Undo = true
		} else if made = append(made, e); i%3 == 0 {
			e.Move(3, Move{From: uint32(min(past(), e.Time) / feature.Minute), To: uint32(e.Time / feature.Minute)})
		}
		var counted, read Values
		asOf := horizon + random.Int64N(7*feature.Hour)>>random.IntN(8)
		whole = x.Count(nil, &counted, whole, shape, &e, horizon, asOf)
		if x.Read(&read, whole, shape, asOf, new(Edit)); counted != read {
			t.Fatalf("edit %d gave %+v, and a read %+v", i, counted, read)
		}
		if x.ApplyPaged(paged, &e, horizon); i > 0 && !bytes.Equal(x.Join(nil, paged, horizon), whole) {
			t.Fatalf("they differ after edit %d, %+v", i, e)
		}
		var got, want Values
		unseen := Edit{Time: asOf, Features: uint8(random.IntN(64)), Amounts: e.Amounts}
		x.Read(&got, x.Summary(nil, paged, asOf), shape, asOf, &unseen)
		if x.Read(&want, whole, shape, asOf, &unseen); got != want {
			t.Fatalf("after edit %d they read %+v and %+v", i, got, want)
		}
		if unsure += int(want.Unsure); i%1000 == 999 {
			paged = x.Page(whole, shape, horizon)
		}
	}
	if unsure == 0 {
		t.Error("no extreme was unsure")
	}
}

func TestAnEditOfPagesDecodesFewBuckets(t *testing.T) {
	shape, random := testShape(), rand.New(rand.NewPCG(1, 1))
	var x Editor
	paged := x.Page(nil, shape, now)
	for range 20_000 {
		x.ApplyPaged(paged, &Edit{Time: now - random.Int64N(feature.Day), Features: 7, Amounts: [2]int64{5}}, now)
		x.Summary(nil, paged, now)
	}
	if most := max(cap(x.earlier), cap(x.rankings)); most > 4*bucketsPerPage {
		t.Errorf("room was made for %d buckets", most)
	}
}
