package control

import (
	"encoding/json"
	"errors"
	"fmt"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
)

const (
	// maxDefinitionsBytes keeps a map small, even while it holds two versions.
	maxDefinitionsBytes = 384 << 10
	// maxChangingBytes has room for the old features, the new ones, and an understudy of each.
	maxChangingBytes = 3 * maxDefinitionsBytes
)

// ErrRollingOut says that a change of features must wait until the shards have taken in the one before.
var ErrRollingOut = errors.New("the shards are still taking in an earlier change of features, which needs a majority of each")

// ChangeFeatures returns the map that announces wanted's fields and features. It returns nil if m has or announces them already.
// A backfill that is under way starts again, for the features that remain.
func ChangeFeatures(m *cluster.Map, wanted *feature.Set) (*cluster.Map, error) {
	if m.LatestFeatures().Matches(wanted) {
		return nil, nil
	}
	evolved, err := m.LatestFeatures().Evolve(wanted)
	if err == nil {
		err = CheckDefinitions(evolved)
	}
	return announce(m, evolved, err)
}

// Regroup returns the map that begins to replace some of the feature.Misfits, or nil if that isn't due.
// A blank standby waits for its source's features, and new shards for their keys.
func Regroup(m *cluster.Map, now int64) *cluster.Map {
	if m.Active.Retired() || !m.Founded || len(m.Founding) > 0 || m.Coverage.IsBlank() || m.Features.AheadOfClock(now) {
		return nil
	}
	replacing := feature.MisfitsOf(m.Features).Replacing(now)
	if replacing == nil {
		return nil
	}
	next, _ := announce(m, replacing, nil) // after a refusal, the next plan tries again
	return next
}

// takeFeatures is ChangeFeatures for a standby, which makes in one step what its source may have made in several.
func takeFeatures(m *cluster.Map, wanted *feature.Set) (*cluster.Map, error) {
	evolved, err := m.LatestFeatures().Follow(wanted)
	return announce(m, evolved, err)
}

func makeRoom(m *cluster.Map, step *feature.Set) (*cluster.Map, error) {
	evolved, err := m.LatestFeatures().MakeRoom(step)
	return announce(m, evolved, err)
}

// announce returns the map with some upcoming definitions, unless making them has failed.
func announce(m *cluster.Map, evolved *feature.Set, err error) (*cluster.Map, error) {
	if err == nil {
		err = checkSize(evolved, maxChangingBytes)
	}
	if err != nil {
		return nil, refuse("%v", err)
	}
	if m.LatestFeatures().Resharding() {
		return nil, refuse("keys are moving between shards; change the features once \"velocity status\" shows that this has ended")
	}
	if m.Upcoming != nil {
		return nil, ErrRollingOut
	}
	next := m.Next()
	next.Upcoming = evolved
	return next, nil
}

// CheckDefinitions returns an error if they are too large for a change of features.
func CheckDefinitions(defs *feature.Set) error {
	return checkSize(defs.WithoutSpareGroups(), maxDefinitionsBytes)
}

func checkSize(defs *feature.Set, maxBytes int) error {
	own := *defs
	own.Routing, own.Waived = routing.Routing{}, nil
	if encoded, _ := json.Marshal(&own); len(encoded) > maxBytes { // definitions always encode
		return fmt.Errorf("the definitions would take %d KiB, and the limit is %d; shorten the where lists, "+
			"or have fewer calendar windows, which take up to 2 KiB each", len(encoded)>>10, maxBytes>>10)
	}
	return nil
}
