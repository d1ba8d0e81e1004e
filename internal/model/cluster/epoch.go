package cluster

import (
	"errors"
	"slices"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// A control shard that resumes from older copies of its disks issues its versions again, so a version alone can't say which
// of two maps came from the other. The map therefore lists the control shard's resumes. Two maps are forked if neither
// descends from the other, and no operator has abandoned either. Forked maps are never merged, and neither replaces the other.

// ErrForked refuses a link between two forked maps.
var ErrForked = errors.New("another history of this cluster")

// mostEpochs is how many a map lists. They must fit in a link's hello.
const mostEpochs = 32

// An Epoch is the time from one resume of the control shard to the next. The zero Epoch is the time before the first.
type Epoch struct {
	Name uint64 `json:"name"` // the resume's, which is random
	At   int64  `json:"at_ms"`
	// From is the version of the last map that it kept of the epoch before.
	From uint64 `json:"from"`
	// Accepted says that an operator has given up any later maps of that epoch.
	Accepted bool `json:"accepted,omitempty"`
}

// Epochs are a cluster's latest epochs, the oldest first.
type Epochs []Epoch

// Latest returns the present epoch.
func (es Epochs) Latest() Epoch {
	if len(es) == 0 {
		return Epoch{}
	}
	return es[len(es)-1]
}

// With returns a copy that ends in one more.
func (es Epochs) With(e Epoch) Epochs {
	return append(slices.Clip(es[max(len(es)+1-mostEpochs, 0):]), e)
}

// after returns the epoch that ended another. A full list no longer shows what came before its first.
func (es Epochs) after(ended Epoch) (_ Epoch, found bool) {
	i := slices.Index(es, ended)
	if i < 0 && (ended != Epoch{} || len(es) == mostEpochs) || i+1 == len(es) {
		return Epoch{}, false
	}
	return es[i+1], true
}

// A History is as much of a map as it takes to compare it with another of its cluster.
type History struct {
	Edition
	Epochs Epochs
}

// History returns what is needed to compare the map with another.
func (m *Map) History() History { return History{m.Edition(), m.Epochs} }

// A kinship says how two maps of one cluster are related.
type kinship int

const (
	oneLine   kinship = iota // one descends from the other
	abandoned                // an accepted risk has given up one, and the other has the later version
	forked
)

// compareEpochs says how two maps are related. If their lists of epochs can't show that, they count as forked.
func compareEpochs(a, b History) kinship {
	if a.Epochs.Latest() == b.Epochs.Latest() {
		return oneLine
	}
	end, found := a.Epochs.after(b.Epochs.Latest())
	earlier := b
	if !found {
		end, found = b.Epochs.after(a.Epochs.Latest())
		earlier = a
	}
	switch {
	case !found: // each has had a resume of its own
		return forked
	case earlier.Version <= end.From:
		return oneLine
	case end.Accepted && earlier.Version < uint64(end.At): // the risk took the version up to that time
		return abandoned
	}
	return forked
}

// ForksFrom is the verdict when two nodes meet: they exchange nothing if their maps are forked.
//
// Resumes from before cluster version 3 have no epochs. The stamps show those forks, but only to the later of the two maps.
func (m *Map) ForksFrom(other History) bool {
	if kin := compareEpochs(m.History(), other); kin != oneLine {
		return kin == forked
	}
	gaveUp := m.Resumed > other.Version && m.Resumed != m.Forked
	return m.Disowns(other.Edition) && !gaveUp
}

// Forks is ForksFrom for two whole maps, of any clusters.
func (m *Map) Forks(other *Map) bool {
	return m.ID == other.ID && !m.Provisional() && (m.ForksFrom(other.History()) || other.ForksFrom(m.History()))
}

// The other side of a fork may have taken events of any key and any age, and goes on taking them. So a cluster that meets it
// records a gap on all keys, and extends that for as long as they keep meeting.

const (
	// extendForkAfter is how old the end of that gap gets before it is extended, in milliseconds.
	extendForkAfter = region.DatedAhead / 2
	// forkGapLasts is how long after its end the gap still flags every window, however short.
	forkGapLasts = region.DatedAhead
)

// IsOfFork reports whether a gap is that of the latest fork.
func (m *Map) IsOfFork(g region.Gap) bool {
	return m.Forked != 0 && m.Losses[g.Cluster].Map == m.Forked
}

// forkGap returns the index of the open gap of the latest fork, or -1.
func (m *Map) forkGap() int {
	for i, g := range slices.Backward(m.Coverage.Gaps) {
		if g.Open() && m.IsOfFork(g) {
			return i
		}
	}
	return -1
}

// ForkLastMet returns the end of the latest fork's gap, or zero if there is none or an operator has closed it.
func (m *Map) ForkLastMet() int64 {
	if i := m.forkGap(); i >= 0 {
		return m.Coverage.Gaps[i].Until
	}
	return 0
}

// FlagsFork reports that the map flags every value for a fork that is met now.
func (m *Map) FlagsFork(now int64) bool { return now < m.ForkLastMet()+forkGapLasts }

// ForkIsDue reports that the control shard should record a fork that is met now.
func (m *Map) ForkIsDue(now int64) bool { return now >= m.ForkLastMet()+extendForkAfter }

// WithFork returns the map that records a fork, or extends its gap. A new record also takes the numbers past the other side's,
// since a shard may have logged its definitions before the two maps parted.
func (m *Map) WithFork(now int64) *Map {
	if i := m.forkGap(); i >= 0 {
		next := m.Next()
		next.Coverage = m.Coverage.Clone()
		next.Coverage.Gaps[i].Until = max(m.ForkLastMet(), now+region.ClocksAgree)
		return next
	}
	next := m.ResumeWithGap(now)
	next.Forked = next.Version
	return next
}

// RenumbersOnlyForFork reports that the record of a fork is the only reason why some definitions have skipped past those in use.
// Shards may then go on serving under the latter. Whoever still has the lost ones is on the other side, which the gap stands for.
// Keys that are moving must wait, since the new definitions may move them differently.
func (m *Map) RenumbersOnlyForFork(defs *feature.Set) bool {
	return m.Forked == m.Resumed && m.Forked != 0 && defs.LastReissue() == m.LatestFeatures().LastReissue() &&
		len(defs.Skips) == len(m.Features.Skips)+1 && !defs.Resharding() && !m.Features.Resharding()
}
