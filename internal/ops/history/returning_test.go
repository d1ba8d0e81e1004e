package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// quietRegions returns a cluster that knows of its standby. They have no callers, and no command runs.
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

// expectNoAnswer waits until every node says why it gives none.
func (r *region) expectNoAnswer() {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		status := devtest.Run(r.t, "status", "--addr", r.Nodes[0].Addr).Stdout
		if got := r.recorder.call(r.Nodes[0].Addr, 0, true); got.Status == "ok" || got.outcome == "stored" {
			r.t.Fatalf("before any look for a promotion, an event was %v", got)
		}
		if strings.Count(status, "answers no caller") < len(r.Nodes) {
			return errors.New(status)
		}
		return nil
	})
}

func TestARegionThatWasDownAnswersOnlyOnceItHasLookedForAPromotion(t *testing.T) {
	first, second := quietRegions(t)
	for _, n := range first.Nodes { // these need no look
		devtest.Restart(t, n)
	}
	first.await("stored ok")

	devtest.Restart(t, first.Nodes...)
	first.expectNoAnswer()
	elsewhere := t.TempDir()
	first.run("backup " + elsewhere)
	first.run("backup " + elsewhere)
	first.run("restore " + second.url)
	first.expectNoAnswer()
	first.run("backup " + first.url)
	first.await("stored ok")

	second.run("promote --yes")
	second.await("stored stale backfilling")
	devtest.Restart(t, first.Nodes...)
	first.expectNoAnswer()
	first.run("backup " + first.url)
	first.await("refused stale standby")
}

func TestAReturningRegionWithoutItsStoreGoesOnOnlyAtAnOperatorsWord(t *testing.T) {
	first, _ := quietRegions(t)
	must.Succeed(t, os.Rename(first.url, first.url+".unmounted"))
	devtest.Restart(t, first.Nodes...)
	first.expectRefusal("backup "+first.url, "--new")
	first.expectNoAnswer()
	first.expectRefusal("promote", "--yes")
	first.run("promote --yes")
	first.await("stored ok")
	first.run("backup --new " + first.url)
}

func TestARegionInWhichOneNodeKeptRunningLooksForAPromotion(t *testing.T) {
	first, second := quietRegions(t)
	first.Nodes[0].Pause()
	first.Nodes[1].Kill()
	second.run("promote --yes")
	devtest.Eventually(t, func() error {
		if log := first.Nodes[2].LogTail(); !strings.Contains(log, "may have been promoted") {
			return errors.New(log)
		}
		return nil
	})
	first.Nodes[0].Resume()
	must.Succeed(t, first.Nodes[1].Start())
	first.expectNoAnswer()
	first.run("backup " + first.url)
	first.await("refused stale standby")
}

func TestKnownBugARegionThatIsCutOffAsAWholeStopsAnswering(t *testing.T) {
	first, second := quietRegions(t)
	second.run("promote --yes")
	var broken error
	for try := 0; try < 50 && broken == nil; try++ {
		if got := first.recorder.call(first.Nodes[0].Addr, 0, true); got.Status == "ok" {
			broken = fmt.Errorf("an event was %v", got)
		}
	}
	knownbug.Shows(t, "a region that kept running answers after a forced promotion", broken)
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
