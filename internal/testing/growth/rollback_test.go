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

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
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

func TestAProxyFollowsAClusterThatGoesBackAndIssuesItsVersionsAgain(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string]bool{"while it runs": false, "while it is paused": true} {
		t.Run(name, func(t *testing.T) {
			c := devtest.Start(t, devcluster.Options{Features: amountFeatures(t, "sum")})
			proxy := devtest.StartProxy(t, c, "")
			awaitValues := func(path, body string, want map[string]int64) {
				t.Helper()
				devtest.Eventually(t, func() error {
					got, err := okValues("http://"+proxy.Addr+path, body)
					for name, value := range got {
						if value != want[name] {
							t.Fatalf("the proxy calls %v ok, and %v is right", got, want)
						}
					}
					if !maps.Equal(got, want) {
						return errors.Join(fmt.Errorf("only %v is ok", got), err)
					}
					return nil
				})
			}
			whileStopped := func(do func(*devcluster.Node)) {
				killAll(c)
				for _, n := range c.Nodes {
					do(n)
				}
				devtest.Restart(t, c.Nodes...)
			}
			const card, event = `{"fields": {"card": "a"}}`, `{"id": "%d", "type": "auth", "fields": {"card": "a", "amount": %[1]d}}`
			awaitValues("/v1/events", fmt.Sprintf(event, 3), map[string]int64{"sum": 3})
			awaitValues("/v1/events", fmt.Sprintf(event, 500), map[string]int64{"sum": 503})
			whileStopped(func(n *devcluster.Node) { replaceFolder(t, n.DataDir+".copy", n.DataDir) })
			succeed(t, reach(c, "features", "apply", amountFeatures(t, "sum", "min")))
			awaitValues("/v1/counts", card, map[string]int64{"sum": 503, "min": 3})

			if paused {
				must.Succeed(t, proxy.Process.Signal(syscall.SIGSTOP))
			}
			whileStopped(func(n *devcluster.Node) {
				replaceFolder(t, n.DataDir, n.DataDir+".copy")
				must.Succeed(t, n.ForgetWitness())
			})
			if !paused {
				awaitValues("/v1/counts", card, map[string]int64{"sum": 503})
			}
			succeed(t, reach(c, "features", "apply", amountFeatures(t, "sum", "max")))
			must.Succeed(t, proxy.Process.Signal(syscall.SIGCONT))
			awaitValues("/v1/counts", card, map[string]int64{"sum": 503, "max": 500})
		})
	}
}
