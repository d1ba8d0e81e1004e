package current

import (
	"errors"
	"fmt"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

// CheckOneSet follows a command's reading of shards, with a current map from before that and one from afterwards. It fails unless
// each shard has counted some features in the same groups, and for the same keys, as the first map says.
//
// Shards take up new definitions at different moments. All have a map's Features, and none has more than its Upcoming.
// A feature never returns to a group that it has left, so the two maps show any change between them.
func CheckOneSet(before, after *cluster.Map, features ...string) error {
	for _, later := range []*feature.Set{before.LatestFeatures(), after.LatestFeatures()} {
		if later.Routing.SwitchedIn > before.Features.Version {
			return errors.New("keys moved to other shards meanwhile; try again")
		}
		for _, name := range features {
			if was, is := before.Features.Feature(name), later.Feature(name); is == nil || is.Group.Since != was.Group.Since {
				return fmt.Errorf("the feature %s was changed or regrouped meanwhile; try again", name)
			}
		}
	}
	return nil
}
