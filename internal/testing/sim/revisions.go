package sim

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A run with Revisions has two more fields, and one more feature for each key field: the sum of the amounts that stand.
const (
	stateField = outcomeField + 1 + iota
	revisionField

	firstStanding = keyFields * featuresPerKey
)

func withRevisions(usual *feature.Set) *feature.Set {
	all := unlinked(usual.Features)
	for _, key := range usual.Fields[:keyFields] {
		all = append(all, &feature.Feature{
			Name: key.Name + "_standing", Events: []string{"auth"}, By: []string{key.Name}, Window: feature.Hour, Bucket: feature.Minute,
			Kind: feature.Sum, Of: "amount", Latest: true, Where: []feature.Filter{{Field: "state", Values: []string{"stands"}}},
		})
	}
	fields := slices.Concat(usual.Fields, []feature.Field{{Name: "state", Type: feature.Label}, {Name: "rev", Type: feature.Integer, Revision: true}})
	defs, err := feature.New(fields, all, feature.DefaultIDMemory)
	if err != nil {
		panic(err)
	}
	return defs
}

// A claim is a copy that says whether its event stands.
type claim struct {
	time, revision int64
	stands         bool
	refused        bool
	acknowledgedAt time.Duration
}

func (c *claim) beats(other *claim) bool {
	order := cmp.Or(cmp.Compare(other.revision, c.revision), cmp.Compare(c.time, other.time))
	return order < 0 || order == 0 && c.stands && !other.stands
}

// outranks reports that the other's sender must be warned. A copy that differs only in its time isn't.
func (c *claim) outranks(other *claim) bool {
	return c.beats(other) && (c.revision != other.revision || c.stands != other.stands)
}

// revise gives a copy a revision and a state, or leaves either out.
func (tr *traffic) revise(r *request, b *event.Builder, stamp int64) {
	revision, state := pick[int64](tr, 0, 1, 2, 3, 4), pick(tr, "stands", "stands", "reversed", "")
	if revision > 0 {
		b.SetInteger(revisionField, revision)
	}
	if state != "" {
		b.SetLabel(stateField, state)
	}
	if state == "stands" || state == "reversed" && revision > 0 {
		r.claim = &claim{time: stamp, revision: revision, stands: state == "stands", acknowledgedAt: never}
	}
}

// checkStanding is checkValue for one of those sums.
func (l *ledger) checkStanding(r *request, index int, v answer.Value) {
	cutoff, hasValue := l.cutoffOf(r, index, v)
	if !hasValue {
		return
	}
	field, start := index-firstStanding, (r.AsOf-feature.Hour)/feature.Minute*feature.Minute
	countsOwn := r.Outcome == answer.Stored && v.Status == answer.OK
	var low, high int64
	for _, a := range r.group.attempts {
		if a.keys[field] != r.keys[field] {
			continue
		}
		scored := a == r.attempt && r.claim != nil && r.claim.stands // then it counts even from before the window
		predates := func(c *claim) bool { return !c.refused && c.time < start && !scored }
		winners, known := r.possibleWinners(a, cutoff, countsOwn)
		if (known != nil || scored) && !slices.ContainsFunc(a.claims, predates) && !slices.ContainsFunc(winners, func(c *claim) bool { return !c.stands }) {
			low |= 1 << a.bit
		}
		if !slices.ContainsFunc(known, predates) && slices.ContainsFunc(winners, func(c *claim) bool { return c.stands && !predates(c) }) {
			high |= 1 << a.bit
		}
	}
	if field == 0 && r.group.tombstones != nil {
		low = 0
	}
	if field == 0 && r.group.erased {
		high = 0
	}
	if low&^v.Value != 0 || v.Value&^high != 0 {
		l.broke("%s value of what stands on field %d is %#x, and must be from %#x to %#x", v.Status, field, v.Value, low, high)
	}
	replaced := l.newestMap().LatestFeatures().Features[index].Group.Since != r.Map.Features.Features[index].Group.Since
	if field == deviceField && countsOwn && r.claim != nil && !replaced { // no device is ever erased, and a dropped feature warns of nothing
		l.checkOutranked(r)
	}
}

// possibleWinners returns the claims of an attempt that a value may go by, and those that it must have seen.
func (r *request) possibleWinners(a *attempt, cutoff time.Duration, countsOwn bool) (winners, known []*claim) {
	for _, c := range a.claims {
		if c.acknowledgedAt < cutoff || c == r.claim && countsOwn {
			known = append(known, c)
		}
	}
	for _, c := range a.claims {
		if !c.refused && !slices.ContainsFunc(known, func(k *claim) bool { return k.beats(c) }) {
			winners = append(winners, c)
		}
	}
	return winners, known
}

// checkOutranked holds the warning to the two clear cases.
func (l *ledger) checkOutranked(r *request) {
	var beaten, surelyBeaten bool
	for _, c := range r.attempt.claims {
		beaten = beaten || !c.refused && c.outranks(r.claim)
		surelyBeaten = surelyBeaten || c.acknowledgedAt < r.began && c.outranks(r.claim) && !slices.ContainsFunc(r.attempt.claims, func(twin *claim) bool {
			return !twin.refused && twin.beats(c) && !twin.outranks(r.claim)
		})
	}
	switch {
	case r.Outranked && !beaten:
		l.broke("a copy that no other beats was called outranked")
	case !r.Outranked && surelyBeaten && r.claim.revision > 0:
		l.broke("a revision that an acknowledged copy beats wasn't called outranked")
	}
}
