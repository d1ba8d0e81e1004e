package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// quietRegions returns a cluster and its standby. They have no callers, and no command runs.
func quietRegions(t *testing.T) (first, second *region) {
	t.Parallel()
	first, second = startRegions(t, t.TempDir())
	second.awaitFollowing()
	first.stopCalling()
	for _, each := range []*region{first, second} {
		each.killCommands()
		_, _ = each.backup.Wait(), each.restore.Wait()
	}
	second.run("backup " + second.url)
	first.run("restore " + second.url)
	return first, second
}

func TestABackupDoesNotBeginAgainInAPlaceThatIsNotMounted(t *testing.T) {
	first, _ := quietRegions(t)
	devtest.Eventually(t, func() error {
		if first.run("backup " + first.url); len(must.Get(first.Admin.Map(t.Context())).Coverage.Own.Places) == 0 {
			return errors.New("the cluster hasn't noted its backup")
		}
		return nil
	})
	must.Succeed(t, os.Rename(first.url, first.url+".unmounted"))
	first.expectRefusal("backup "+first.url, "--new")
	first.run("backup --new " + first.url)
}

func TestKnownBugARegionThatReturnsAfterAForcedPromotionCallsNothingOK(t *testing.T) {
	first, second := quietRegions(t)
	second.run("promote --yes")
	devtest.Restart(t, first.Nodes...)
	var broken error
	for try := 0; try < 50 && broken == nil; try++ {
		if got := first.recorder.call(first.Nodes[0].Addr, 0, true); got.Status == "ok" {
			broken = fmt.Errorf("an event was %v", got)
		}
		devtest.Run(t, "status", "--addr", first.Nodes[0].Addr) // which waits for a majority
	}
	knownbug.Shows(t, "the former active region answers until its backup runs", broken)
	first.run("backup " + first.url)
	first.await("refused stale standby")
}

func TestFollowingOutlastsAClusterThatIsHalfBack(t *testing.T) {
	t.Parallel()
	devtest.Binary(t)
	ctx, stop := context.WithCancel(devtest.Context(t))
	defer stop()
	tries := make(chan struct{}, 2)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case tries <- struct{}{}:
		default:
			stop()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer node.Close()
	if got := devtest.RunUntil(ctx, t, "backup", t.TempDir(), "--follow", "--wait", "1ms", "--addr", node.Listener.Addr().String()); ctx.Err() == nil {
		t.Errorf("it ended with %+v", got)
	}
}
