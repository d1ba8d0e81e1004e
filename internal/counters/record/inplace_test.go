package record

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestAnEditInPlaceGivesWhatAnyOtherWould(t *testing.T) {
	defs := must.Get(featurefile.Parse("", []byte(`{fields: {k: key, n: integer}, features: [{name: a, events: e, by: k, window: 1m},
		{name: b, events: e, by: k, window: 10m, sum: n}, {name: c, events: e, by: k, window: 1h, stddev: n}]}`)))
	d, shape := dice{rand.New(rand.NewPCG(1, 1))}, newShape(defs.Groups[0])
	var x Editor
	const edits = 100_000
	record, horizon, inPlace := x.Merge(nil, nil, nil, shape, now), int64(now), 0
	for i := range edits {
		e := d.edit()
		horizon += d.Int64N(20 << (i / 5000 % 3 * 3))
		e.Time = horizon + 5*feature.Second + d.Int64N(50)
		if i%20 != 0 {
			e.Amounts[0] = d.Int64N(9) - 4
		}
		var got, want Values
		asOf, before := horizon+d.span(), bytes.Clone(record)
		wanted := x.Count(nil, &want, record, shape, e, horizon, asOf)
		switch done := x.CountInPlace(&got, record, shape, e, horizon, asOf); {
		case !done && bytes.Equal(record, before):
			record = wanted
		case done && got == want && bytes.Equal(x.Merge(nil, record, nil, shape, horizon), wanted):
			inPlace++
		default:
			t.Fatalf("%+v on %x gave\n%x and %+v, not\n%x and %+v", e, before, record, got, wanted, want)
		}
	}
	if inPlace < edits/4 {
		t.Errorf("only %d of %d edits were in place", inPlace, edits)
	}
}
