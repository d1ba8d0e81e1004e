package upkeep

import (
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// prunedOver is how many times longer than SpreadOver the pruning is spread, since a whole segment falls due at once.
const prunedOver = 32

// prune is pack for taking the guests out of old segments. A lone shard has too few. An audit needs all that were there when it began.
func (p *Packer) prune() time.Duration {
	if len(p.Node.Map().Shards) == 1 || len(p.Files.Audits) > 0 {
		return longestRest
	}
	log, defs, horizon := p.Files.Log, p.Defs, entry.Horizon(p.Time)
	packing := p.packing()
	pruning := shardlog.Pruning{
		Before: min(packing.Before, p.Needed()), Now: horizon, Since: packing.Since, Ages: pruningAges(defs),
		Edit: func(e shardlog.Entry) []byte { return entry.Prune(defs, horizon, e) },
	}
	steps, room := log.Archive.Prunable(pruning)
	if steps == 0 || !p.Files.Space.AmpleAfter(room) {
		return longestRest
	}
	p.run(func() error { return log.Archive.Prune(pruning, p.pace) })
	return restAfter(steps, prunedOver*p.SpreadOver)
}

// pruningAges are few, since each costs a writing of the segment: the first is at most half the log's retention,
// and each other a quarter of the one before.
func pruningAges(defs *feature.Set) (ages []int64) {
	most := defs.Retention() / 2
	for _, retention := range defs.Retentions() {
		if retention <= most {
			ages, most = append(ages, retention+entry.ExpirySlack), retention/4
		}
	}
	return ages
}
