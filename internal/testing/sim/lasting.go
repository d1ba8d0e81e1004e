package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
)

// A run with Lasting has these features too. The first four are by device, and are too many for one group.
const (
	lastAmount = keyFields*featuresPerKey + iota
	sameMember
	thirdLastOfOthers
	lastAmountAgain
	largestEver // by device, like the next two
	firstSeenEver
	lastSeenEver
	cardsLeastEver
)

const comparedEvents = 12

// A list of a key's newest events can run short only once spareEvents of them have been displaced.
const spareEvents = 3

func withLasting(usual *feature.Set) *feature.Set {
	all := unlinked(usual.Features)
	for i, f := range []feature.Feature{
		{Name: "last", Kind: feature.Last, Of: "amount", Depth: 1},
		{Name: "same", Kind: feature.Same, Of: "member", Depth: comparedEvents},
		{Name: "third", Kind: feature.Last, Of: "amount", Depth: 3, ExcludeCurrent: true},
		{Name: "last_again", Kind: feature.Last, Of: "amount", Depth: 1},
		{Name: "largest_ever", Kind: feature.Max, Of: "amount"},
		{Name: "first_ever", Kind: feature.FirstSeen},
		{Name: "last_ever", Kind: feature.LastSeen},
		{Name: "least_ever", Kind: feature.Min, Of: "amount"},
	} {
		f.Events, f.By, f.Window, f.Bucket = []string{"auth"}, []string{"device"}, feature.Hour, feature.Minute
		if lastAmount+i >= largestEver {
			f.UseLifetime()
		}
		if lastAmount+i == cardsLeastEver {
			f.By = []string{"card"}
		}
		all = append(all, &f)
	}
	defs, err := feature.New(usual.Fields, all, feature.DefaultIDMemory)
	if err != nil {
		panic(err)
	}
	return defs
}

// checkLasting is checkValue for one of those features.
func (l *ledger) checkLasting(r *request, index int, v answer.Value) {
	if v.Reason == answer.Correcting && (index < largestEver || index == lastSeenEver) && r.restamped() >= spareEvents {
		return
	}
	cutoff, hasValue := l.cutoffOf(r, index, v)
	if !hasValue {
		return
	}
	f := r.Map.Features.Features[index]
	certain, possible := r.attemptsIn(f, cutoff)
	var right bool
	switch f.Kind {
	case feature.Last:
		right = mayBeNth(v, f.Depth, certain, possible) && r.agreesWithOtherLast(index, v)
	case feature.Same:
		right = mayBeSame(v.Value, r.member, certain, possible)
	default:
		right = mayBeExtreme(v, f.Kind, r.AsOf, certain, possible)
	}
	if !right {
		l.broke("%s value of %s is %+v, with %d attempts that it must have, and %d that it may", v.Status, f.Name, v, len(certain), len(possible))
	}
}

// restamped returns how many copies on a request's device may have been displaced by one with another time.
func (r *request) restamped() (copies int) {
	for _, a := range r.group.attempts {
		if a.keys[deviceField] == r.keys[deviceField] && a.earliest != a.latest {
			copies += max(a.copies-1, 1)
		}
	}
	return copies
}

// attemptsIn returns those that a value must have, and those that it may.
func (r *request) attemptsIn(f *feature.Feature, cutoff time.Duration) (certain, possible []*attempt) {
	field, start, vouchedFrom := deviceField, (r.AsOf-feature.Hour)/feature.Minute*feature.Minute, int64(0)
	if f.IsLifetime {
		start, vouchedFrom = 0, f.Since()
	}
	if f.By[0] == "card" {
		field = 0
	}
	for _, a := range r.group.attempts {
		own := a == r.attempt
		if a.keys[field] != r.keys[field] || own && f.ExcludeCurrent || field == 0 && r.group.erased {
			continue
		}
		if (own || a.earliest >= max(start, vouchedFrom) && a.acknowledgedAt < cutoff) && (field != 0 || r.group.tombstones == nil) {
			certain = append(certain, a)
		}
		if own || a.latest >= start && a.copies > 0 {
			possible = append(possible, a)
		}
	}
	return certain, possible
}

// places returns how many attempts are surely newer than one, and how many may be.
func (a *attempt) places(certain, possible []*attempt) (least, most int) {
	for _, other := range possible {
		if other != a && other.latest >= a.earliest {
			most++
		}
		if other.earliest > a.latest && slices.Contains(certain, other) {
			least++
		}
	}
	return least, most
}

func mayBeNth(v answer.Value, nth int, certain, possible []*attempt) bool {
	if v.Empty {
		return len(certain) < nth
	}
	return slices.ContainsFunc(possible, func(a *attempt) bool {
		least, most := a.places(certain, possible)
		return v.Value == 1<<a.bit && least < nth && nth <= most+1
	})
}

// agreesWithOtherLast reports false if two features with one rule and one key describe different events.
func (r *request) agreesWithOtherLast(index int, v answer.Value) bool {
	features, other := r.Map.Features.Features, r.Values.At(lastAmount)
	return index != lastAmountAgain || v.Status != answer.OK || other.Status != answer.OK || v == other ||
		!slices.Equal(features[lastAmount].By, features[lastAmountAgain].By)
}

func mayBeSame(value int64, member int, certain, possible []*attempt) bool {
	var low, high int64
	for _, a := range possible {
		least, most := a.places(certain, possible)
		if a.member == member && most < comparedEvents && slices.Contains(certain, a) {
			low++
		}
		if a.member == member && least < comparedEvents {
			high++
		}
	}
	return low <= value && value <= high
}

// mayBeExtreme reports whether a value is that of some possible attempt, which no certain one beats.
func mayBeExtreme(v answer.Value, kind feature.Kind, asOf int64, certain, possible []*attempt) bool {
	span := func(a *attempt) (least, most int64) {
		if kind == feature.Max || kind == feature.Min {
			return 1 << a.bit, 1 << a.bit
		}
		return max(asOf-a.latest, 0), max(asOf-a.earliest, 0)
	}
	beats := func(a *attempt) bool {
		least, most := span(a)
		return least > v.Value && (kind == feature.Max || kind == feature.FirstSeen) || most < v.Value && (kind == feature.Min || kind == feature.LastSeen)
	}
	if v.Empty {
		return len(certain) == 0
	}
	return !slices.ContainsFunc(certain, beats) && slices.ContainsFunc(possible, func(a *attempt) bool {
		least, most := span(a)
		return least <= v.Value && v.Value <= most
	})
}

// outliveLogs lets every event so far expire, and then has one node count a log that has only what was carried.
func (ex *examiner) outliveLogs() {
	for range 3 {
		ex.saboteur.leap(26 * time.Hour)
		ex.Run(time.Second)
		ex.traffic.write(pick(ex, ex.callers...))
		ex.Run(25 * time.Second) // logs are trimmed only every ten seconds
	}
	m := pick(ex, ex.machines...)
	m.kill()
	m.wipe()
	m.start()
}

// undated returns the features without what lifetimes cover, which the first version learns once the founding has been noted.
func undated(defs *feature.Set) []*feature.Feature {
	if defs.Version > 1 || !defs.HasLifetime() {
		return defs.Features
	}
	return defs.WithLifetimesFrom(defs.Lifetimes(func(*feature.Feature) int64 { return 0 })).Features
}
