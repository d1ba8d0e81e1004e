package counters_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// A wantedWindow is what a window that a call has chosen may read.
type wantedWindow struct {
	wire.Window
	figure
	mayBeUnsure bool
	// with returns the figure if a copy that the replica has remembered stands for the scored event.
	with func(auth) figure
}

// choose has a row ask for part of some features' windows. Its ends fall around the times of the key's events.
func (x *reply) choose(row int, want *wantedKey, scored bool, asOf int64) {
	o, of := &x.replica.oracle, want.of
	random, times := rand.New(rand.NewPCG(uint64(asOf), uint64(len(o.copies)))), []int64{asOf, of.time}
	for _, c := range o.onKey(want.group, of) {
		times = append(times, c.time)
	}
	for _, f := range want.group.Features {
		start := windowStart(f, asOf)
		edge := func() int64 { return max(start, (times[random.IntN(len(times))]/f.Bucket+random.Int64N(2))*f.Bucket) }
		span := feature.Span{From: edge(), To: feature.NoEnd}
		if end := edge(); f.Kind != feature.Distinct && random.IntN(3) > 0 {
			span = feature.Span{From: min(span.From, end), To: max(span.From, end)}
		}
		if f.WhyNotChosen(false) != "" || f.Clears != nil || random.IntN(2) == 0 {
			continue
		}
		winners, _, mayBeUnsure := o.winners(f, of, scored, start)
		with := func(more ...auth) figure {
			return figureOf(f, slices.DeleteFunc(slices.Concat(winners, more), func(a auth) bool {
				return a.time < span.From || a.time >= span.To || withdraws(f, a)
			}))
		}
		w := wire.Window{Row: row, Slot: f.Slot, Bit: f.Bit, Label: uint8(len(want.windows)), Span: span}
		x.windows = append(x.windows, w)
		want.windows = append(want.windows, wantedWindow{w, with(), mayBeUnsure, func(a auth) figure { return with(a) }})
	}
}

func (x *reply) checkChosen(want *wantedKey, v values) (complaint string) {
	if len(v.Chosen) != len(want.windows) {
		return fmt.Sprintf("slot %d has %d chosen windows, want %d", v.Slot, len(v.Chosen), len(want.windows))
	}
	for _, chosen := range v.Chosen {
		w, got := want.windows[chosen.Label], figure{chosen.Number, chosen.Empty, chosen.Overflow}
		whole := &want.features[w.Bit]
		remembered := len(whole.outside) > 0 && slices.ContainsFunc(whole.standIns(append(slices.Clone(whole.outside), &sent{auth: want.of}), x.replica.outlived),
			func(a *auth) bool { return got == w.with(*a) })
		switch {
		case v.Erasing>>w.Bit&1 != 0: // which flags the window too
		case chosen.Unsure && !w.mayBeUnsure:
			return fmt.Sprintf("%+v is unsure for no reason", w.Window)
		case !chosen.Unsure && got != w.figure && !remembered:
			return fmt.Sprintf("%+v is %+v, want %+v", w.Window, got, w.figure)
		}
	}
	return ""
}
