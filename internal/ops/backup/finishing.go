package backup

import (
	"context"
	"fmt"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/objects"
)

// CheckStandbysFinished returns an error if finishing an active cluster's upgrade would stop a standby, which can't load a Tagged backup
// before it has finished its own. Only the standby's backup shows that, so this waits a while for its next round.
// A backup that can't be read shows nothing, and holds up no upgrade.
func CheckStandbysFinished(ctx context.Context, m *cluster.Map, open func(url string) (objects.Store, error), patience time.Duration) error {
	if m.Active >= version.Fourth || m.Coverage.Standby != nil || !m.LatestFeatures().HasLifetime() {
		return nil
	}
	deadline := time.Now().Add(patience)
	for _, standby := range m.Coverage.Own.Followed {
		for ; isUnfinished(ctx, standby, open); time.Sleep(lookEvery) {
			if time.Now().After(deadline) {
				return fmt.Errorf(`the standby %s would stop following, since it has yet to finish its own upgrade, as its backup at %s shows. `+
					`Run "velocity upgrade finish" there first, and then its "velocity backup". If it is gone, "velocity promote --yes" here forgets it`,
					standby.Cluster, standby.URL)
			}
		}
	}
	return nil
}

func isUnfinished(ctx context.Context, standby region.Follower, open func(url string) (objects.Store, error)) bool {
	store, err := open(standby.URL)
	if err != nil {
		return false
	}
	b, err := inTime(ctx, finalWithin, func(ctx context.Context) (opened, error) { return openBackup(ctx, store) })
	return err == nil && b.ClusterID == standby.Cluster && b.Evidence.NeededFrom != 0 && !b.Tagged
}
