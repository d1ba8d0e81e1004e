package ingest

import (
	"testing"
	"time"

	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/transport/wire"
)

func TestAnImportTakesOnlyWhatRequestsLeave(t *testing.T) {
	const calls = 1000
	var r importRate
	var totals traffic.Totals
	for _, wait := range []time.Duration{time.Second, time.Millisecond} { // a slow start isn't usual
		totals.NoteAnswered(calls, wait)
		r.review(&totals, false, false)
	}
	r.bytesPerSecond = gentleImportRate
	for _, step := range []struct {
		what            string
		wait            time.Duration // zero for no requests
		importing, busy bool
		want            float64 // times the first rate
	}{
		{"room to spare", time.Millisecond, true, false, speedUp},
		{"about as quick", 1010 * time.Microsecond, true, false, speedUp * speedUp},
		{"slower", 1500 * time.Microsecond, true, false, speedUp * speedUp * slowDown},
		{"busy cores", time.Millisecond, true, true, 1},
		{"no requests", 0, true, true, 0},
		{"requests again", time.Millisecond, true, true, 1.0 * leastImportRate / gentleImportRate},
	} {
		if step.importing {
			r.spend(1)
		}
		if step.wait != 0 {
			totals.NoteAnswered(calls, step.wait)
		}
		r.review(&totals, step.busy, step.importing)
		if int(r.bytesPerSecond) != int(step.want*gentleImportRate) {
			t.Errorf("%s: %.2f times the first rate, want %.2f", step.what, r.bytesPerSecond/gentleImportRate, step.want)
		}
	}
}

func TestAnImportSpeedsUpByHowManyCallsAreLate(t *testing.T) {
	for late, factor := range map[int]float64{50: speedUp, 500: creepUp, 2000: slowDown} {
		var totals traffic.Totals
		r := importRate{bytesPerSecond: 4 * gentleImportRate, usualTail: time.Millisecond}
		r.spend(1)
		totals.NoteAnswered(80_000, time.Millisecond/2)
		totals.NoteAnswered(late, 2*time.Millisecond)
		r.review(&totals, false, true)
		if r.bytesPerSecond != 4*gentleImportRate*factor {
			t.Errorf("after %d late calls, the rate is %.0f", late, r.bytesPerSecond)
		}
	}
}

func TestAnImportGivesWayToRequestsThatItHarms(t *testing.T) {
	var r importRate
	var totals traffic.Totals
	quick := func() { totals.NoteAnswered(100, time.Millisecond) }
	slow := func() { totals.NoteAnswered(100, 100*time.Millisecond) }
	quick()
	r.review(&totals, false, false)
	for _, step := range []struct {
		what     string
		requests func()
		want     float64
	}{
		{"slow requests", slow, leastImportRate},
		{"quick ones", quick, gentleImportRate},
		{"overload", func() { quick(); totals.NoteRefusal(wire.Overloaded) }, leastImportRate},
		{"a node that is catching up", func() { totals.NoteRefusal(wire.NotServing) }, gentleImportRate},
	} {
		for range 20 {
			r.spend(1)
			step.requests()
			r.review(&totals, true, true)
		}
		if r.bytesPerSecond != step.want {
			t.Errorf("after %s, the rate is %.0f, and not %.0f", step.what, r.bytesPerSecond, step.want)
		}
	}
}

func TestAnImportBesideRequestsBeginsSlowly(t *testing.T) {
	var totals traffic.Totals
	for _, before := range []float64{0, gentleImportRate} {
		r := importRate{bytesPerSecond: before}
		for range 10 {
			totals.NoteAnswered(10, time.Millisecond)
			r.review(&totals, false, false)
		}
		if r.bytesPerSecond != leastImportRate {
			t.Errorf("after a rate of %.0f and a pause, it would begin at %.0f", before, r.bytesPerSecond)
		}
	}
}

// A move of keys can last for days, in which requests get slower and quicker for reasons of their own.
func TestBulkWorkIsNotHeldBackForGoodBySlownessThatItDoesNotCause(t *testing.T) {
	var r importRate
	var totals traffic.Totals
	run := func(wait, span time.Duration) {
		for range span / reviewEvery {
			r.spend(1)
			totals.NoteAnswered(100, wait)
			r.review(&totals, false, true)
		}
	}
	totals.NoteAnswered(100, time.Millisecond)
	r.review(&totals, false, false)
	if run(30*time.Millisecond, 30*time.Second); r.bytesPerSecond < gentleImportRate {
		t.Errorf("beside requests that stay slow, the rate is %.0f", r.bytesPerSecond)
	}
	run(time.Millisecond, reviewEvery)
	if run(30*time.Millisecond, 15*time.Second); r.bytesPerSecond != leastImportRate {
		t.Errorf("once they have been quick, slow ones leave the rate at %.0f", r.bytesPerSecond)
	}
}
