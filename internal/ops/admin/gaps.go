package admin

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// A Gap is a time from which the cluster may lack acknowledged events.
type Gap struct {
	Cause   GapCause  `json:"cause"`
	Cluster string    `json:"cluster,omitempty"` // that took them
	From    time.Time `json:"from,omitzero"`     // zero if they may be of any age
	Until   time.Time `json:"until"`
}

// A GapCause says what left a gap, and so what can close it.
type GapCause string

// The other cluster's final backup closes a gap with one of the first two causes. Any other takes an operator.
const (
	Restored        GapCause = "restore"
	Promoted        GapCause = "promotion"
	PromotedAndDown GapCause = "promotion_and_break"
	WentBack        GapCause = "rollback"
	RiskAccepted    GapCause = "loss"
	Forked          GapCause = "fork"
)

// describeGaps lists the open gaps that some window still reaches.
func describeGaps(m *cluster.Map, now time.Time) (gaps []Gap) {
	for _, g := range m.Coverage.Gaps {
		holdsBack := func(f *feature.Feature) bool { return f.VouchedFrom(now.UnixMilli()) < g.End() }
		if defs := m.LatestFeatures(); !g.Open() || g.End() < now.UnixMilli()-defs.Reach() && !slices.ContainsFunc(defs.Features, holdsBack) {
			continue
		}
		gap := Gap{Cluster: g.Source(), Until: utc(g.Until)}
		if g.AsOf > region.Unproven {
			gap.From = utc(g.AsOf)
		}
		switch {
		case m.IsOfFork(g):
			gap.Cause = Forked
		case g.Broken:
			gap.Cause = PromotedAndDown
		case g.IsLostRoundOf(gap.Cluster):
			gap.Cause = WentBack
		case g.Cluster != gap.Cluster:
			gap.Cause = RiskAccepted
		case !m.Coverage.IsOfPromotion(g):
			gap.Cause = Restored
		default:
			gap.Cause = Promoted
		}
		gaps = append(gaps, gap)
	}
	return gaps
}
