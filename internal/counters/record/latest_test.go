package record

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestTheUsualEditGivesWhatAnyOtherWould(t *testing.T) {
	defs := must.Get(featurefile.Parse("", []byte(`{fields: {k: key, n: integer}, features: [{name: a, events: e, by: k, window: 1m},
		{name: b, events: e, by: k, window: 1h, bucket: 1s, sum: n}, {name: c, events: e, by: k, window: 1h, stddev: n}]}`)))
	d, plain := dice{rand.New(rand.NewPCG(1, 1))}, newShape(defs.Groups[0])
	general := *plain
	general.plain = false
	var x Editor
	var record []byte
	const edits = 50_000
	at, longest, usual := int64(now), 0, 0
	for i := range edits {
		e := d.edit()
		if at += d.span() >> (i / 5000 % 2 * (3 + d.IntN(9))); i%3 != 0 {
			e.Amounts[0] = d.Int64N(5) - 2
		}
		if e.Time = at; i%10_000 < 200 && i%2 == 0 {
			record = nil
		}
		horizon := at - d.Int64N(10*feature.Second)
		if i%20 == 7 { // a late one, which may be before the record's newest event or the horizon
			e.Time -= d.span() >> d.IntN(9)
		}
		asOf, before := horizon+d.span(), bytes.Clone(record)
		var got, want Values
		if record != nil && x.appendLatest(nil, nil, record, plain, e, horizon, asOf) != nil {
			usual++
		}
		wanted := x.Count([]byte{7}, &want, record, &general, e, horizon, asOf)
		if made := x.Count([]byte{7}, &got, record, plain, e, horizon, asOf); !bytes.Equal(made, wanted) || got != want || !bytes.Equal(record, before) {
			t.Fatalf("%+v on %x gave\n%x and %+v, not\n%x and %+v", e, before, made, got, wanted, want)
		}
		record, longest = wanted[1:], max(longest, len(wanted))
	}
	if !plain.plain || longest < Long/2 || usual < edits/2 {
		t.Errorf("the longest record had %d bytes, and %d of %d edits were usual", longest, usual, edits)
	}
}
