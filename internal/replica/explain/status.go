package explain

import (
	"cmp"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// SetStatus flags a report as a read would its value. Only the map and the uptime know what the whole cluster may lack.
// A report of the past must be of a time by which the cluster has every event.
func (r *Report) SetStatus(m *cluster.Map, uptime region.Uptime, route uint64, past bool) {
	f, asOf := m.Features.Feature(r.Feature), r.AsOf.UnixMilli()
	v := StatusOf(m, uptime, f, asOf, m.HasUntil(f, asOf, func() uint64 { return route }), past)
	r.Status, r.Reason, r.AgeMS = v.Status, v.Reason, v.Age.Milliseconds()
	if r.Reply != nil && v.Status != answer.OK {
		r.Scored.Doubt, r.Reply = Unrecorded, nil
	}
}

// StatusOf returns the flags for values whose events the cluster has until some time.
func StatusOf(m *cluster.Map, uptime region.Uptime, f *feature.Feature, asOf, hasUntil int64, past bool) answer.Value {
	v := answer.Value{Status: answer.OK}
	if hasUntil != region.Whole && !past {
		v = answer.Value{Status: answer.Stale, Reason: answer.Backfilling, Age: region.Age(hasUntil, asOf)}
		if m.Coverage.Standby != nil {
			v.Reason = answer.Standby
		}
	}
	if until := uptime.ActiveUntil(&m.Coverage, uptime.Until); until != region.Whole && (!past || until < asOf) {
		v = answer.Value{Status: answer.Stale, Reason: cmp.Or(v.Reason, answer.CatchingUp), Age: max(v.Age, region.Age(until, asOf))}
	}
	return intake.FlagOtherSpellings(m.Features, f, v, asOf)
}
