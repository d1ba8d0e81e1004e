//go:build helm

// These tests need helm and Kubernetes' servers, so check-chart.sh runs them.
package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/testing/must"
)

// An object is a Kubernetes object, or a part of one.
type object = map[string]any

func at(value any, path ...string) any {
	for _, name := range path {
		parent, _ := value.(object)
		value = parent[name]
	}
	return value
}

// serveAPI stands in for a Kubernetes cluster that has a StatefulSet, or none, and returns the path of its kubeconfig.
func serveAPI(t *testing.T, installed object) string {
	t.Helper()
	kinds := map[string][]string{
		"v1": {"Service", "ConfigMap", "PersistentVolumeClaim"}, "apps/v1": {"StatefulSet", "Deployment"}, "batch/v1": {"Job"},
		"policy/v1": {"PodDisruptionBudget"},
	}
	replies, groups := object{"/version": object{"gitVersion": "v1.34.0", "major": "1", "minor": "34"}}, []object{}
	for groupVersion, names := range kinds {
		path, resources := "/api/v1", []object{}
		if group, version, named := strings.Cut(groupVersion, "/"); named {
			path = "/apis/" + groupVersion
			groups = append(groups, object{"name": group, "versions": []object{{"groupVersion": groupVersion, "version": version}}})
		}
		for _, kind := range names {
			resources = append(resources, object{"name": strings.ToLower(kind) + "s", "kind": kind, "namespaced": true})
		}
		replies[path] = object{"groupVersion": groupVersion, "resources": resources}
	}
	replies["/api"], replies["/apis"] = object{"versions": []string{"v1"}}, object{"groups": groups}
	if installed != nil {
		replies["/apis/apps/v1/namespaces/fraud/statefulsets/counts"] = installed
	}
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if replies[r.URL.Path] == nil {
			w.WriteHeader(http.StatusNotFound)
		} else if err := json.NewEncoder(w).Encode(replies[r.URL.Path]); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(api.Close)
	path := filepath.Join(t.TempDir(), "kubeconfig")
	must.Succeed(t, os.WriteFile(path, fmt.Appendf(nil,
		"{current-context: c, clusters: [{name: c, cluster: {server: %q}}], contexts: [{name: c, context: {cluster: c}}]}", api.URL), 0o600))
	return path
}

// render returns the StatefulSet that would replace the installed one, or Helm's refusal.
func render(t *testing.T, installed object, settings ...string) (object, error) {
	t.Helper()
	return renderKind(t, "StatefulSet", installed, settings...)
}

// renderKind takes a kind of object, or the name of a hook.
func renderKind(t *testing.T, kind string, installed object, settings ...string) (object, error) {
	t.Helper()
	return renderChart(t, ownChart, kind, installed, settings...)
}

const ownChart = "helm/velocity"

func renderChart(t *testing.T, chart, kind string, installed object, settings ...string) (object, error) {
	t.Helper()
	helm := exec.CommandContext(t.Context(), "helm", "template", "counts", chart, "--namespace", "fraud",
		"--dry-run=server", "--is-upgrade", "--disable-openapi-validation", "--kubeconfig", serveAPI(t, installed),
		"--set", strings.Join(append(settings, "image.repository=velocity", "zoneSpread=false"), ","))
	helm.Env = []string{"HOME=" + t.TempDir()}
	output, err := helm.Output()
	if refusal, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, errors.New(string(refusal.Stderr))
	}
	must.Succeed(t, err)
	for documents := yaml.NewDecoder(bytes.NewReader(output)); ; {
		var next object
		if err := documents.Decode(&next); errors.Is(err, io.EOF) || next["kind"] == kind || at(next, "metadata", "annotations", "helm.sh/hook") == kind {
			return next, err
		}
	}
}

func mustRender(t *testing.T, installed object, settings ...string) object {
	t.Helper()
	set, err := render(t, installed, settings...)
	must.Succeed(t, err)
	return set
}

// secretFiles returns the paths at which a pod's containers see the keys of a Secret.
func secretFiles(pod any, name string, keys []string) map[string]string {
	list := func(value any, path ...string) []any {
		items, _ := at(value, path...).([]any)
		return items
	}
	volumes := map[any]map[string]string{}
	for _, volume := range list(pod, "volumes") {
		files := map[string]string{}
		for _, source := range append(list(volume, "projected", "sources"), volume) {
			for _, item := range list(source, "secret", "items") {
				files[at(item, "path").(string)] = at(item, "key").(string)
			}
			if at(source, "secret") != nil && list(source, "secret", "items") == nil {
				for _, key := range keys {
					files[key] = key
				}
			}
		}
		volumes[at(volume, "name")] = files
	}
	seen := map[string]string{}
	for _, container := range append(list(pod, "initContainers"), list(pod, "containers")...) {
		for _, mount := range list(container, "volumeMounts") {
			subPath, _ := at(mount, "subPathExpr").(string)
			for file, key := range volumes[at(mount, "name")] {
				if path := at(mount, "mountPath").(string); subPath == "" {
					seen[path+"/"+file] = key
				} else if file == strings.ReplaceAll(subPath, "$(POD_NAME)", name) {
					seen[path] = key
				}
			}
		}
	}
	return seen
}

// What is in the folder follows the Secret, since no subpath mounts it.
func TestAPodCanReadOnlyItsOwnKey(t *testing.T) {
	t.Parallel()
	const folder, keyFile = "/etc/velocity/credentials", "/etc/velocity/node.key"
	shared := []string{"ca.pem", "secret", "tokens", "counts-0.pem", "counts-1.pem", "counts-2.pem"}
	want := map[string]string{keyFile: "counts-1.key"}
	for _, key := range shared {
		want[folder+"/"+key] = key
	}
	pod := at(mustRender(t, nil), "spec", "template", "spec")
	if got := secretFiles(pod, "counts-1", append(shared, "counts-0.key", "counts-1.key", "counts-2.key")); !maps.Equal(got, want) {
		t.Errorf("the second pod sees %v", got)
	}
	args := at(at(pod, "containers").([]any)[0], "args").([]any)
	if !slices.Contains(args, "--tls-dir="+folder) || !slices.Contains(args, "--tls-key="+keyFile) {
		t.Errorf("the node is started with %v", args)
	}
}

// Under the Parallel policy a rolling update deletes the last pod whatever the state of the others, and asks no disruption budget.
func TestAnUpgradeTakesNoPodOutWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	spec := at(mustRender(t, nil), "spec")
	if at(spec, "podManagementPolicy") == "Parallel" && at(spec, "updateStrategy", "type") != "OnDelete" {
		t.Error("the pods get a rolling update under the Parallel policy")
	}
}

func TestAnUpgradeRefusesPodsThatCouldNeverJoin(t *testing.T) {
	t.Parallel()
	installed, ofEarlierChart := mustRender(t, nil, "nodes=4"), mustRender(t, nil, "nodes=4")
	delete(at(ofEarlierChart, "metadata").(object), "annotations")
	for name, set := range map[string]object{
		"as installed": installed, "of an earlier chart": ofEarlierChart, "lowered": mustRender(t, installed, "nodes=3"),
	} {
		if _, err := render(t, set, "nodes=5"); !strings.Contains(fmt.Sprint(err), "can't rise above the 4") {
			t.Errorf("raising a release that is %s gave %v", name, err)
		}
		mustRender(t, set, "nodes=4")
	}
}

// The Job needs a working cluster, and the upgrade may be what mends it.
func TestAnUpgradeWaitsForARemovalOnlyIfItDeletesPods(t *testing.T) {
	t.Parallel()
	installed := mustRender(t, nil, "nodes=6")
	for nodes, want := range map[string]bool{"nodes=3": true, "nodes=6": false, "nodes=9": false} {
		job, _ := renderKind(t, "pre-upgrade", installed, "adminTokenSecret=admin", nodes) // without one, the error is the output's end
		if (job != nil) != want {
			t.Errorf("%s renders the Job %v", nodes, job)
		}
	}
}
