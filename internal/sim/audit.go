package sim

import (
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/inspect"
)

var errNoAudit = errors.New("it never finished")

// audit recomputes every replica, compares its buckets with a recount of its log, and compares the replicas with each other.
func (w *world) audit() error {
	asOf := w.Wall()
	for id := range w.layout.Shards {
		var first *counts.AuditResult
		for _, m := range w.machines {
			replica := m.node.Replica(cluster.ShardID(id))
			if replica == nil {
				continue
			}
			result, err := w.auditReplica(m, replica, asOf)
			if first == nil {
				first = &result
			}
			switch {
			case err != nil:
				return fmt.Errorf("shard %d on n%d: %w", id, m.id, err)
			case replica.Status().Comparisons.Differences > 0:
				w.broke("shard %d on n%d differed from another replica in the background", id, m.id)
			case result.Differences > 0 || result.Digest != first.Digest:
				w.broke("shard %d on n%d differs from its log or from another replica: %+v, %+v", id, m.id, result, *first)
			}
		}
	}
	return nil
}

func (w *world) auditReplica(m *machine, replica *replica.Locked, asOf int64) (result counts.AuditResult, err error) {
	const openBucketsToo = -time.Hour
	err = errNoAudit
	replica.Recompute(func(recomputeErr error) {
		if recomputeErr != nil {
			err = recomputeErr
			return
		}
		m.host.Go(host.Batch, func() {
			err = replica.Inspect(func(v inspect.View) (auditErr error) {
				result, auditErr = v.Counts.Audit(asOf, openBucketsToo.Milliseconds())
				return auditErr
			})
		})
	})
	w.await(func() bool { return !errors.Is(err, errNoAudit) })
	return result, err
}
