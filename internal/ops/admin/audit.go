package admin

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
)

const (
	maxSamples      = 20
	mostSampledKeys = 100_000
)

// Audit reports a recount of every replica's closed buckets from its log.
type Audit struct {
	// OK says that every replica was compared, and nothing differs.
	OK       bool             `json:"ok"`
	Shards   int              `json:"shards"`
	Replicas int              `json:"replicas"` // that were compared
	Compared map[string]int64 `json:"compared"` // buckets of each feature, or values in a sample, added up over the replicas
	// Differences counts the buckets whose stored value isn't the recounted one, and Samples has the first few.
	Differences int64        `json:"differences"`
	Samples     []Difference `json:"samples,omitempty"`
	// Divergences are replicas that hold other buckets than a peer at the same position in the log, and under the same definitions and erasures.
	Divergences []Failure `json:"divergences,omitempty"`
	// Failures are replicas that couldn't be compared.
	Failures []Failure `json:"failures,omitempty"`
	TookMS   int64     `json:"took_ms"`
}

// A Difference is one bucket on one replica.
type Difference struct {
	Shard cluster.ShardID `json:"shard"`
	Node  string          `json:"node"`
	audit.Difference
}

// Audit has every replica recompute, and then recount its closed buckets from its log.
func (c *Client) Audit(ctx context.Context) (*Audit, error) {
	return fetch[Audit](ctx, c, http.MethodPost, auditPath)
}

// AuditSample has every replica recount the values of its share of so many keys.
func (c *Client) AuditSample(ctx context.Context, keys int) (*Audit, error) {
	return fetch[Audit](ctx, c, http.MethodPost, fmt.Sprint(auditPath, "?sample=", keys))
}

// sampleSize returns zero for a whole audit.
func sampleSize(r *http.Request) (int, error) {
	if !r.URL.Query().Has("sample") {
		return 0, nil
	}
	keys, err := strconv.Atoi(r.URL.Query().Get("sample"))
	if err != nil || keys < 1 || keys > mostSampledKeys {
		return 0, fmt.Errorf("%w: sample must be from 1 to %d", errInvalid, mostSampledKeys)
	}
	return keys, nil
}

type shardAudit struct {
	answers  []answer[audit.Result]
	failures []Failure
}

func (h *handler) audit(r *http.Request, view current.View) (*Audit, error) {
	keys, err := sampleSize(r)
	if err != nil {
		return nil, err
	}
	f, start := h.newFanout(view.Map), time.Now()
	keys = (keys + len(f.m.Shards) - 1) / len(f.m.Shards)
	report := &Audit{Shards: len(f.m.Shards), Compared: map[string]int64{}}
	for _, feature := range f.m.Features.Features {
		report.Compared[feature.Name] = 0
	}
	for i, result := range eachShard(f, func(shard cluster.ShardID) shardAudit { return f.audit(r.Context(), shard, keys, view.Clock) }) {
		report.add(f.m.Shards[i].ID, result)
	}
	report.OK = report.Differences == 0 && len(report.Divergences) == 0 && len(report.Failures) == 0
	report.TookMS = time.Since(start).Milliseconds()
	return report, nil
}

// audit gives a shard's replicas one as_of, so that they compare the same buckets.
// Each shard gets its own, because in a long audit the buckets of an earlier one would have expired.
func (f *fanout) audit(ctx context.Context, shard cluster.ShardID, keys int, clock current.Clock) shardAudit {
	if keys > 0 {
		query := fmt.Sprintf("&as_of=%d&sample=%d", clock.Millis(), keys)
		answers, failures := askReplicas[audit.Result](ctx, f, shard, f.m.Shard(shard).Nodes(), localAuditPath, query)
		return shardAudit{answers, failures}
	}
	recomputed, notRecomputed := f.recompute(ctx, shard)
	asOf := fmt.Sprint("&as_of=", clock.Millis())
	answers, failures := askReplicas[audit.Result](ctx, f, shard, recomputed, localAuditPath, asOf)
	return shardAudit{answers, append(notRecomputed, failures...)}
}

func (a *Audit) add(shard cluster.ShardID, result shardAudit) {
	a.Failures = append(a.Failures, result.failures...)
	type moment struct {
		position    uint64
		definitions uint32
		erasures    int
	}
	firstAt := map[moment]answer[audit.Result]{}
	for _, replica := range result.answers {
		a.Replicas++
		a.Differences += replica.reply.Differences
		for feature, buckets := range replica.reply.Compared {
			a.Compared[feature] += buckets
		}
		for _, sample := range replica.reply.Samples[:min(len(replica.reply.Samples), maxSamples-len(a.Samples))] {
			a.Samples = append(a.Samples, Difference{shard, replica.node.Name, sample})
		}
		at := moment{replica.reply.Position, replica.reply.Definitions, replica.reply.Erasures}
		if peer, seen := firstAt[at]; !seen {
			firstAt[at] = replica
		} else if peer.reply.Digest != replica.reply.Digest {
			a.Divergences = append(a.Divergences, Failure{
				shard, replica.node.Name, "its buckets aren't those of " + peer.node.Name,
			})
		}
	}
}

func (h *handler) localAudit(r *http.Request, shard cluster.ShardID) (audit.Result, error) {
	asOf, err := strconv.ParseInt(r.URL.Query().Get("as_of"), 10, 64)
	if err != nil {
		return audit.Result{}, fmt.Errorf("%w: as_of must be Unix milliseconds", errInvalid)
	}
	keys, err := sampleSize(r)
	if err != nil {
		return audit.Result{}, err
	} else if keys > 0 {
		return h.Explainer.AuditSample(r.Context(), shard, keys, asOf)
	}
	result, err := h.Node.Audit(r.Context(), shard, asOf)
	if err == nil {
		h.Audited(shard, result.Differences)
	}
	return result, err
}
