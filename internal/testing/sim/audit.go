package sim

import (
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/replica"
)

var errNoAudit = errors.New("it never finished")

// audit recomputes every replica, compares its buckets with a recount of its log, and compares the replicas with each other.
func (ex *examiner) audit() error {
	asOf, carries := ex.Wall(), ex.newestMap().Features.HasLifetime()
	for _, shard := range ex.newestMap().Shards {
		id := shard.ID
		var first *audit.Result
		var firstOf *replica.Replica
		for _, m := range ex.machines {
			replica := m.node.Replica(id)
			if replica == nil {
				continue
			}
			result, err := ex.auditReplica(replica, asOf)
			if first == nil {
				first, firstOf = &result, replica
			} else if carries && err == nil && result.Digest != first.Digest && result.Position > first.Position {
				// Copies may have been carried in between, which change a lifetime's twin. A real difference shows again.
				*first, err = ex.auditReplica(firstOf, asOf)
			}
			switch {
			case err != nil:
				return fmt.Errorf("shard %d on n%d: %w", id, m.id, err)
			case replica.Status().Comparisons.Differences > 0:
				ex.broke("shard %d on n%d differed from another replica in the background", id, m.id)
			case result.Differences+first.Differences > 0 || result.Digest != first.Digest:
				ex.broke("shard %d on n%d differs from its log or from another replica: %+v, %+v", id, m.id, result, *first)
			}
		}
	}
	return nil
}

func (ex *examiner) auditReplica(replica *replica.Replica, asOf int64) (result audit.Result, err error) {
	const openBucketsToo = -time.Hour
	err = errNoAudit
	replica.Recompute(func(recomputeErr error) {
		if recomputeErr != nil {
			err = recomputeErr
			return
		}
		replica.Inspector().Audit(asOf, openBucketsToo.Milliseconds(), func(found audit.Result, auditErr error) { result, err = found, auditErr })
	})
	ex.await(func() bool { return !errors.Is(err, errNoAudit) })
	return result, err
}
