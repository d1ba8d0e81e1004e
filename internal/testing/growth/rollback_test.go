package growth

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// amountFeatures returns a file with a feature of each kind, which is named after it.
func amountFeatures(t *testing.T, kinds ...string) string {
	text := "fields: {card: key, amount: integer}\nfeatures:\n"
	for _, kind := range kinds {
		text += fmt.Sprintf("  - {name: %s, events: [auth], by: [card], window: 1h, %[1]s: amount}\n", kind)
	}
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// okValues posts a request, and returns the values that are ok.
func okValues(url, body string) (map[string]int64, error) {
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	var reply struct {
		Features map[string]struct {
			Status string
			Value  int64
		}
	}
	err = errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close())
	values := map[string]int64{}
	for name, f := range reply.Features {
		if f.Status == "ok" {
			values[name] = f.Value
		}
	}
	return values, err
}

// A rollback is a cluster whose folders have been copied, and which has since gained the feature min. A proxy has seen all that.
type rollback struct {
	t     *testing.T
	c     *devcluster.Cluster
	proxy devtest.Proxy
	seen  uint64 // the version of a map that the proxy has
}

const (
	rolledBackCard = `{"fields": {"card": "a"}}`
	// spareMaps keeps the second history from passing the first: on a slow disk, a backfill issues further maps to tell of its progress.
	spareMaps = 8
)

func prepareRollback(t *testing.T, proxyBinary string) rollback {
	c := devtest.Start(t, devcluster.Options{Features: amountFeatures(t, "sum")})
	r := rollback{t: t, c: c, proxy: devtest.StartProxyOf(t, proxyBinary, c, "")}
	const event = `{"id": "%d", "type": "auth", "fields": {"card": "a", "amount": %[1]d}}`
	r.awaitValues("/v1/events", fmt.Sprintf(event, 3), map[string]int64{"sum": 3})
	r.awaitValues("/v1/events", fmt.Sprintf(event, 500), map[string]int64{"sum": 503})
	r.whileStopped(func(n *devcluster.Node) { replaceFolder(t, n.DataDir+".copy", n.DataDir) })
	copied := must.Get(c.Admin.Map(t.Context())).Version
	r.issueMaps(copied, copied+spareMaps)
	r.seen = r.add("min")
	r.awaitValues("/v1/counts", rolledBackCard, map[string]int64{"sum": 503, "min": 3}) // a node sends its map before its answer
	return r
}

// add returns once every node has the map that ends the change.
func (r rollback) add(kind string) (mapVersion uint64) {
	succeed(r.t, reach(r.c, "features", "apply", amountFeatures(r.t, "sum", kind)))
	for _, n := range r.c.Nodes {
		operator := admin.NewClient(n.Addr, nil, "")
		awaitThat(r.t, n.Name+" has the map", func() bool {
			m, err := operator.Map(r.t.Context())
			if err != nil || m.Version < mapVersion || m.Upcoming != nil || m.Features.Backfilling {
				return false
			}
			mapVersion = m.Version
			return true
		})
		operator.Close()
	}
	return mapVersion
}

// issueMaps takes the map from one version to another, by changes that move nothing.
func (r rollback) issueMaps(from, to uint64) {
	if from > to {
		r.t.Fatalf("map %d is past %d already", from, to)
	}
	awaitThat(r.t, "the maps are issued", func() bool {
		m, err := r.c.Admin.Map(r.t.Context())
		if err != nil || m.Version >= to {
			return err == nil
		}
		_, _ = r.c.Admin.SetShards(r.t.Context(), []string{"1", admin.AutoShards}[m.FixedShards]) // the next map shows whether it was made
		return false
	})
}

func (r rollback) awaitValues(path, body string, want map[string]int64) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		got, err := okValues("http://"+r.proxy.Addr+path, body)
		for name, value := range got {
			if value != want[name] {
				r.t.Fatalf("the proxy calls %v ok, and %v is right", got, want)
			}
		}
		if !maps.Equal(got, want) {
			return errors.Join(fmt.Errorf("only %v is ok", got), err)
		}
		return nil
	})
}

func (r rollback) whileStopped(do func(*devcluster.Node)) {
	killAll(r.c)
	for _, n := range r.c.Nodes {
		do(n)
	}
	devtest.Restart(r.t, r.c.Nodes...)
}

func (r rollback) goBack() {
	r.whileStopped(func(n *devcluster.Node) {
		replaceFolder(r.t, n.DataDir, n.DataDir+".copy")
		must.Succeed(r.t, n.ForgetWitness())
	})
}

// goBackUnseen also adds max, while the proxy is paused, and ends with a map of the same version as the proxy's.
func (r rollback) goBackUnseen() {
	must.Succeed(r.t, r.proxy.Process.Signal(syscall.SIGSTOP))
	devcluster.AwaitPause(r.proxy.Process.Pid)
	r.goBack()
	r.issueMaps(r.add("max"), r.seen)
	must.Succeed(r.t, r.proxy.Process.Signal(syscall.SIGCONT))
}

func TestAProxyFollowsAClusterThatGoesBackAndIssuesItsVersionsAgain(t *testing.T) {
	t.Parallel()
	t.Run("while it runs", func(t *testing.T) {
		r := prepareRollback(t, devtest.Binary(t))
		r.goBack()
		r.awaitValues("/v1/counts", rolledBackCard, map[string]int64{"sum": 503})
		r.add("max")
		r.awaitValues("/v1/counts", rolledBackCard, map[string]int64{"sum": 503, "max": 500})
	})
	t.Run("while it is paused", func(t *testing.T) {
		r := prepareRollback(t, devtest.Binary(t))
		r.goBackUnseen()
		r.awaitValues("/v1/counts", rolledBackCard, map[string]int64{"sum": 503, "max": 500})
	})
}

func TestAProxyOfTheLastReleaseFollowsAClusterThatGoesBack(t *testing.T) {
	t.Parallel()
	r := prepareRollback(t, devtest.LastRelease.Binary(t))
	r.goBackUnseen()
	r.awaitValues("/v1/counts", rolledBackCard, map[string]int64{"sum": 503, "max": 500})
}
