package backup

import (
	"context"
	"io/fs"
	"sync"
	"testing"

	"example.com/velocity/internal/ops/objects"
)

// A laggingReplica gets each file but the manifest only after it has been missed.
type laggingReplica struct {
	objects.Store
	missed sync.Map
}

func (s *laggingReplica) Get(ctx context.Context, name string) ([]byte, string, error) {
	if _, arrived := s.missed.LoadOrStore(name, true); !arrived && name != manifestName {
		return nil, "", fs.ErrNotExist
	}
	return s.Store.Get(ctx, name)
}

func TestAFollowingRestoreWaitsForAFileThatItsManifestHasOvertaken(t *testing.T) {
	r, source, standby := following(t)
	id := r.send("auth", 0)
	source.backUp()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	o := source.options(standby.Cluster)
	o.Store, o.Patience, o.Progress = &laggingReplica{Store: source.store}, 0, func(Report) { stop() }
	if _, err := (&Restore{Options: o, Hasher: standby.Hasher}).Follow(ctx); err != nil || !idsOf(standby)[id] {
		t.Errorf("the restore ended with %v", err)
	}
}

func TestAFollowingRestoreWaitsForErasuresThatTheirManifestHasOvertaken(t *testing.T) {
	r, source, standby := following(t)
	r.eraseCard(source)
	source.backUp()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	o := source.options(standby.Cluster)
	o.Store, o.Patience, o.Progress = &laggingReplica{Store: source.store}, 0, func(Report) { stop() }
	if _, err := (&Restore{Options: o, Hasher: standby.Hasher}).Follow(ctx); err != nil || standby.Map.Erased.Count != 1 {
		t.Errorf("the restore ended with %v and %d tombstones", err, standby.Map.Erased.Count)
	}
}
