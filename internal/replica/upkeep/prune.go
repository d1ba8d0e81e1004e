package upkeep

import (
	"maps"
	"slices"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// prunedOver is how many times longer than SpreadOver the pruning is spread, since a whole segment falls due at once.
const prunedOver = 32

// prune is pack for taking out of old segments what is no longer needed. An audit needs all that was there when it began.
func (p *Packer) prune() time.Duration {
	log, defs, horizon := p.Files.Log, p.Defs, entry.Horizon(p.Time)
	ages := leanAges(defs)
	if len(p.Node.Map().Shards) > 1 { // a lone shard has too few guests
		ages = append(ages, guestAges(defs)...)
	}
	filled := p.Aging.Filled()
	if len(ages)+len(filled) == 0 || len(p.Files.Audits) > 0 {
		return longestRest
	}
	packing := p.packing()
	pruning := shardlog.Pruning{
		Before: min(packing.Before, p.Needed()), Now: horizon, Since: packing.Since, Ages: ages, Aged: filled, AgedAt: filledAges(defs),
		Edit: entry.NewPruner(p.Heritage, horizon), EditChangedAt: defs.LeanerAt,
	}
	isFilled := func(index uint64) bool {
		return slices.ContainsFunc(filled, func(s shardlog.Span) bool { return s.From <= index && index <= s.To })
	}
	pruning.Edit = pruning.Edit.Then(p.Aging.Outliving().Pruner(isFilled))
	pruning.Edit = pruning.Edit.Then(packing.Edit) // a joined segment still has its calls' marks
	steps, room := log.Archive.Prunable(pruning)
	if steps == 0 || !p.Files.Space.AmpleAfter(room) {
		return longestRest
	}
	p.run(func() error { return log.Archive.Prune(pruning, p.pace) })
	return restAfter(steps, prunedOver*p.SpreadOver)
}

// filledAges are for the segments of a rollout, whose events may be of any age. None then outstays the retention by more than an eighth.
func filledAges(defs *feature.Set) (ages []int64) {
	for step := int64(1); step < entry.AgingSteps; step++ {
		ages = append(ages, defs.Retention()*step/entry.AgingSteps)
	}
	return ages
}

// guestAges are few, since each costs a writing of the segment: the first is at most half the log's retention,
// and each other a quarter of the one before.
func guestAges(defs *feature.Set) (ages []int64) {
	most := defs.Retention() / 2
	for _, retention := range defs.Retentions() {
		if retention <= most {
			ages, most = append(ages, retention+entry.ExpirySlack), retention/4
		}
	}
	return ages
}

// leanAges leaves out any age that another, or the log's end, follows within an eighth of it.
func leanAges(defs *feature.Set) (ages []int64) {
	next := defs.Retention()
	for _, age := range slices.Backward(slices.Sorted(maps.Values(feature.RetentionOf(defs).Ages()))) {
		if age+age/8 < next {
			ages, next = append(ages, age+entry.ExpirySlack), age
		}
	}
	return ages
}
