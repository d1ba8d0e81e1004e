package record

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// secondBit is the first feature that reads the group's second operand.
const secondBit = 4

// shapeWith has windows of a minute and of an hour. Its first operand is an amount.
func shapeWith(second, again feature.Feature) *Shape {
	var features []*feature.Feature
	for i, f := range []feature.Feature{
		{}, {Kind: feature.Sum, Of: "n"}, {Kind: feature.Max, Of: "n"}, {Kind: feature.FirstSeen}, second, again, {Kind: feature.LastSeen}, {},
	} {
		f.Name, f.Events, f.By, f.Window = string(rune('a'+i)), []string{"e"}, []string{"k"}, []int64{feature.Minute, feature.Hour}[i%2]
		f.Bucket = feature.DefaultBucket(f.Window)
		features = append(features, &f)
	}
	fields := []feature.Field{{Name: "k", Type: feature.Key}, {Name: "k2", Type: feature.Key}, {Name: "n", Type: feature.Integer}, {Name: "m", Type: feature.Integer}}
	return newShape(must.Get(feature.New(fields, features, feature.Day)).Groups[0])
}

var (
	twoAmounts   = shapeWith(feature.Feature{Kind: feature.Sum, Of: "m"}, feature.Feature{Kind: feature.Max, Of: "m"})
	withDistinct = shapeWith(feature.Feature{Kind: feature.Distinct, Of: "k2"}, feature.Feature{Kind: feature.Distinct, Of: "k2"})
)

type dice struct{ *rand.Rand }

// span is often a whole window, or a bucket more.
func (d dice) span() int64 {
	edges := []int64{0, feature.Second, feature.Minute, 61 * feature.Second, feature.Hour, 61 * feature.Minute}
	return max(edges[d.IntN(len(edges))]+d.Int64N(2000)-1000, 0)
}

func (d dice) edit() *Edit {
	e := &Edit{Time: now + feature.Minute - d.span(), Features: uint8(d.IntN(256))}
	for i := range e.Amounts {
		e.Amounts[i] = []int64{0, math.MinInt64, math.MaxInt64, int64(d.Uint64()) >> d.IntN(64)}[d.IntN(4)]
	}
	return e
}

// bothForms returns the record of one event as Apply makes it, and as series.
func bothForms(shape *Shape, e *Edit) (single, series []byte) {
	var x Editor
	return x.Apply(nil, nil, shape, e, now), x.Apply(nil, x.Merge(nil, nil, nil, shape, now), shape, e, now)
}

func TestASingleEventReadsAndAddsUpAsItsSeriesDo(t *testing.T) {
	d := dice{rand.New(rand.NewPCG(1, 2))}
	var x Editor // one for all, so that what it keeps from one record shows in the next
	for round := range 20_000 {
		shape, e, next := []*Shape{twoAmounts, withDistinct, withDistinct.Members[secondBit]}[d.IntN(3)], d.edit(), d.edit()
		if shape.IsMember() {
			e.Features |= 1 << secondBit
		}
		single, series := bothForms(shape, e)
		if _, _, isSingle := split(single); !isSingle || Newest(single) != e.Time || !bytes.Equal(single, shape.Exact(append(single, 1, 2))) {
			t.Fatalf("%+v is stated as %x", e, single)
		}
		later, scored := now+d.span(), d.edit()
		otherSingle, otherSeries := bothForms(shape, next)
		if round%3 == 0 {
			*next = *e
			next.Undo = true
		}
		read := func(record []byte, unseen *Edit) (v Values) {
			x.Read(&v, record, shape, later, unseen)
			return v
		}
		for what, alike := range map[string]bool{
			"values":                     read(single, new(Edit)) == read(series, new(Edit)),
			"values with a scored event": read(single, scored) == read(series, scored),
			"buckets":                    slices.Equal(x.AppendBuckets(nil, single, shape, later), x.AppendBuckets(nil, series, shape, later)),
			"last buckets":               !shape.IsMember() || shape.LastBuckets(single, later) == shape.LastBuckets(series, later),
			"sums":                       bytes.Equal(x.Merge(nil, single, otherSingle, shape, later), x.Merge(nil, series, otherSeries, shape, later)),
			"edits":                      read(x.Apply(nil, single, shape, next, later), scored) == read(x.Apply(nil, series, shape, next, later), scored),
		} {
			if !alike {
				t.Fatalf("the %s differ as of %d, for %+v and then %+v", what, later, e, next)
			}
		}
	}
}

func TestAnUndoOrAMoveIsNotStatedAsAnEvent(t *testing.T) {
	shape, moved := withDistinct, &Edit{Time: now}
	moved.Move(secondBit, Move{From: now/1000 - 5, To: now / 1000})
	for _, e := range []*Edit{{Time: now, Features: 1, Undo: true}, moved} {
		if made, series := bothForms(shape, e); !bytes.Equal(made, series) {
			t.Errorf("%+v gave %x in place of %x", e, made, series)
		}
	}
}
