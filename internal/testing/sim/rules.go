package sim

import (
	"math/big"
	"math/bits"
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
)

// A run with Rules has these features too, all by device. Each sum tells its events, as spend does.
const (
	others = keyFields*featuresPerKey + iota // today's events but the scored one
	leastOfOthers
	meanOfOthers
	deviationOfOthers
	middling   // those with an amount in a range
	sinceReset // those after the last decline of such an amount
)

const (
	deviceField           = 1
	firstMiddling         = 12 // bits of an amount
	lastMiddling          = 30
	minutesBeforeMidnight = 15 // at the start of a run
)

var ruleZone = time.FixedZone("sim", -minutesBeforeMidnight*60)

func withRules(usual *feature.Set) *feature.Set {
	inRange := feature.Filter{Field: "amount", Within: &feature.Range{Least: 1 << firstMiddling, Most: 1 << lastMiddling}}
	unapproved := feature.Filter{Field: "outcome", Values: []string{"approved"}, Not: true}
	all := slices.Clone(usual.Features)
	for _, f := range []feature.Feature{
		{Name: "others", Kind: feature.Sum, ExcludeCurrent: true},
		{Name: "least", Kind: feature.Min, ExcludeCurrent: true},
		{Name: "mean", Kind: feature.Avg, ExcludeCurrent: true},
		{Name: "deviation", Kind: feature.Stddev, ExcludeCurrent: true},
		{Name: "middling", Kind: feature.Sum, Where: []feature.Filter{inRange}},
		{Name: "since", Kind: feature.Sum, ResetOn: &feature.Reset{Events: []string{"auth"}, Where: []feature.Filter{inRange, unapproved}}},
	} {
		f.Events, f.By, f.Of, f.Window, f.Bucket = []string{"auth"}, []string{"device"}, "amount", feature.Hour, feature.Minute
		if f.ExcludeCurrent {
			f.By = []string{"device", "device"} // so that they start in one group
			_ = f.UseCalendar("day", ruleZone)  // its offset is whole quarters
		}
		all = append(all, &f)
	}
	defs, err := feature.New(usual.Fields, unlinked(all), feature.DefaultIDMemory)
	if err != nil {
		panic(err)
	}
	return defs
}

// checkRule is checkValue for one of those features.
func (l *ledger) checkRule(r *request, index int, v answer.Value) {
	if v.Reason == answer.Correcting && (index == leastOfOthers || index == sinceReset) {
		return
	}
	cutoff, hasValue := l.cutoffOf(r, index, v)
	if !hasValue {
		return
	}
	if r.Map.Features.Features[index].Kind != feature.Sum {
		l.checkStatistic(r, index, v)
		return
	}
	low, high := r.ruleBounds(index, cutoff)
	if low&^v.Value != 0 || v.Value&^high != 0 {
		l.broke("%s value of feature %d is %#x, and must be from %#x to %#x", v.Status, index, v.Value, low, high)
	}
}

// ruleBounds returns the attempts that a sum must have, and those that it may.
func (r *request) ruleBounds(index int, cutoff time.Duration) (low, high int64) {
	start := (r.AsOf - feature.Hour) / feature.Minute * feature.Minute
	if index == others {
		year, month, day := time.UnixMilli(r.AsOf).In(ruleZone).Date()
		start = time.Date(year, month, day, 0, 0, 0, 0, ruleZone).UnixMilli()
	}
	var surelyReset, perhapsReset int64
	if index == sinceReset {
		surelyReset, perhapsReset = r.resetBounds(start, cutoff)
	}
	for _, a := range r.group.attempts {
		own := a == r.attempt
		if a.keys[deviceField] != r.keys[deviceField] || index == others && own || index == middling && !a.isMiddling() {
			continue
		}
		if a.earliest > perhapsReset && (own || a.earliest >= start && a.acknowledgedAt < cutoff) {
			low |= 1 << a.bit
		}
		if a.latest > surelyReset && (own || a.latest >= start && a.copies > 0) {
			high |= 1 << a.bit
		}
	}
	return low, high
}

func (a *attempt) isMiddling() bool { return firstMiddling <= a.bit && a.bit <= lastMiddling }

// resetBounds returns the earliest and the latest time that the last reset can have. Zero is none.
func (r *request) resetBounds(start int64, cutoff time.Duration) (earliest, latest int64) {
	for _, a := range r.group.attempts {
		if a.keys[deviceField] != r.keys[deviceField] || !a.isMiddling() {
			continue
		}
		own, start := a == r.attempt && r.declined, start
		if a == r.attempt { // it clears itself, however late it is
			start = 0
		}
		if a.earliest >= start && (own || a.declineAcknowledgedAt < cutoff) {
			earliest = max(earliest, a.earliest)
		}
		if a.latest >= start && (own || a.declinedCopies > 0) {
			latest = max(latest, a.latest)
		}
	}
	return earliest, latest
}

// checkStatistic holds a value to the events that others tells, if the two were read together.
func (l *ledger) checkStatistic(r *request, index int, v answer.Value) {
	features, told := r.Map.Features.Features, r.Values.At(others)
	if features[index].Slot != features[others].Slot || told.Status == answer.Unavailable {
		return
	}
	if v.Empty != (told.Value == 0) || !v.Empty && v.Value != statisticOf(index, told.Value) {
		l.broke("%s value of feature %d is %+v, for the events %#x", v.Status, index, v, told.Value)
	}
}

func statisticOf(index int, events int64) int64 {
	if index == leastOfOthers {
		return events & -events
	}
	exactly := func(n int64) *big.Float { return new(big.Float).SetPrec(400).SetInt64(n) }
	count := exactly(int64(bits.OnesCount64(uint64(events))))
	value := exactly(events)
	value.Quo(value, count)
	if index == deviationOfOthers {
		squares := exactly(0)
		for m := events; m != 0; m &= m - 1 {
			d := exactly(m & -m)
			d.Sub(d, value)
			squares.Add(squares, d.Mul(d, d))
		}
		value.Sqrt(squares.Quo(squares, count))
	}
	rounded, _ := value.Add(value, big.NewFloat(0.5)).Int64()
	return rounded
}
