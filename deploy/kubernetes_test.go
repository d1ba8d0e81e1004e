//go:build helm

package deploy

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/ports"
)

// A controlPlane is Kubernetes' own API server and controllers, on loopback. It has no kubelet, so the test says how pods fare.
type controlPlane struct {
	t   *testing.T
	dir string
}

// startControlPlane makes the namespace fraud, which admits only pods that meet the restricted security standard.
func startControlPlane(t *testing.T) controlPlane {
	t.Helper()
	k := controlPlane{t, t.TempDir()}
	var reserved ports.Reservation
	t.Cleanup(reserved.Release)
	store, storePeers := "http://"+ports.Addr(must.Get(reserved.Take(0))), "http://"+ports.Addr(must.Get(reserved.Take(0)))
	api, token := must.Get(reserved.Take(0)), rand.Text()
	key := x509.MarshalPKCS1PrivateKey(must.Get(rsa.GenerateKey(rand.Reader, 2048)))
	for name, content := range map[string]string{
		"key":    string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: key})),
		"tokens": token + ",admin,admin,system:masters\n",
		"kubeconfig": fmt.Sprintf(`{current-context: c, contexts: [{name: c, context: {cluster: c, user: c, namespace: fraud}}],
 clusters: [{name: c, cluster: {server: "https://%s", certificate-authority: apiserver.crt}}], users: [{name: c, user: {token: %s}}]}`,
			ports.Addr(api), token),
	} {
		must.Succeed(t, os.WriteFile(filepath.Join(k.dir, name), []byte(content), 0o600))
	}
	k.serve("etcd", "--unsafe-no-fsync", "--listen-client-urls", store, "--advertise-client-urls", store,
		"--listen-peer-urls", storePeers, "--initial-advertise-peer-urls", storePeers, "--initial-cluster", "default="+storePeers)
	k.serve("kube-apiserver", "--etcd-servers", store, "--secure-port", strconv.Itoa(api), "--cert-dir=.", "--token-auth-file=tokens",
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file=key", "--service-account-signing-key-file=key")
	k.await("ok", "get", "--raw=/readyz")
	k.serve("kube-controller-manager", "--kubeconfig=kubeconfig", "--secure-port=0", "--leader-elect=false",
		"--controllers=statefulset,deployment,replicaset,disruption,serviceaccount")
	k.must("kubectl", "create", "namespace", "fraud")
	k.must("kubectl", "label", "namespace", "fraud", "pod-security.kubernetes.io/enforce=restricted")
	return k
}

func (k controlPlane) command(program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(k.t.Context(), needs.Program(k.t, program), args...)
	command.Dir, command.Env = k.dir, []string{"HOME=" + k.dir, "KUBECONFIG=" + filepath.Join(k.dir, "kubeconfig")}
	return command
}

// serve runs a program until the test ends.
func (k controlPlane) serve(program string, args ...string) {
	var log strings.Builder
	command := k.command(program, args...)
	command.Stderr, command.SysProcAttr = &log, machine.ChildAttributes()
	runtime.LockOSThread() // Linux kills the child when this thread ends
	must.Succeed(k.t, command.Start())
	k.t.Cleanup(func() {
		if _ = command.Wait(); k.t.Failed() {
			k.t.Logf("the end of the log of %s:\n%s", program, log.String()[max(log.Len()-2000, 0):])
		}
	})
}

func (k controlPlane) must(program string, args ...string) string {
	k.t.Helper()
	output, err := k.command(program, args...).CombinedOutput()
	if err != nil {
		k.t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
	return string(output)
}

// await runs kubectl until it prints some text.
func (k controlPlane) await(want string, args ...string) {
	k.t.Helper()
	devtest.Eventually(k.t, func() error {
		if output, _ := k.command("kubectl", args...).CombinedOutput(); strings.TrimSpace(string(output)) != want {
			return fmt.Errorf("kubectl %v printed %q, not %q", args, output, want)
		}
		return nil
	})
}

const nodePods, sentinelPods = "-lapp.kubernetes.io/name=velocity", "-lapp.kubernetes.io/name=velocity-sentinel"

// report does for some pods what their kubelets would.
func (k controlPlane) report(ready string, selection ...string) {
	k.t.Helper()
	status := `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "` + ready + `"}]}}`
	for pod := range strings.FieldsSeq(k.must("kubectl", append([]string{"get", "pods", "-oname"}, selection...)...)) {
		k.must("kubectl", "patch", pod, "--subresource=status", "-p", status)
	}
}

// expectEviction tries one once the disruption budget has counted so many healthy pods.
func (k controlPlane) expectEviction(pod string, healthy int, allowed bool) {
	k.t.Helper()
	k.await(strconv.Itoa(healthy), "get", "poddisruptionbudget/counts", "-ojsonpath={.status.currentHealthy}")
	evict := k.command("kubectl", "create", "--raw", "/api/v1/namespaces/fraud/pods/"+pod+"/eviction", "-f", "-")
	evict.Stdin = strings.NewReader(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "` + pod + `"}}`)
	if output, err := evict.CombinedOutput(); (err == nil) != allowed || !allowed && !strings.Contains(string(output), "disruption budget") {
		k.t.Fatalf("with %d healthy pods, evicting %s gave %s", healthy, pod, output)
	}
}

func TestKubernetesUpgradesTheLastReleaseOnePodAtATime(t *testing.T) {
	t.Parallel()
	k, chart := startControlPlane(t), must.Get(filepath.Abs(ownChart))
	const images = "-ojsonpath={.items[*].spec.containers[0].image}"
	k.must("helm", "install", "counts", filepath.Join(devtest.LastRelease.Source(t), "deploy", ownChart), "--set=image.repository=v,image.tag=old")
	k.await("v:old v:old v:old", "get", "pods", nodePods, images)
	k.await("v:old", "get", "pods", sentinelPods, images)
	k.report("True", nodePods)

	k.must("helm", "upgrade", "counts", chart, "--set=image.repository=v,image.tag=new")
	k.await("v:new", "get", "pods", sentinelPods, images)
	k.await("2", "get", "statefulset/counts", "-ojsonpath={.status.observedGeneration}")
	k.await("v:old v:old v:old", "get", "pods", nodePods, images)

	k.expectEviction("counts-0", 3, false) // the sentinel doesn't yet say that every node is ready
	k.report("True", sentinelPods)
	k.expectEviction("counts-0", 4, true)
	k.await("v:new v:old v:old", "get", "pods", nodePods, images)
	k.expectEviction("counts-1", 3, false)
	k.report("True", "counts-0")
	k.expectEviction("counts-1", 4, true)
	k.await("v:new v:new v:old", "get", "pods", nodePods, images)
}

func TestKubernetesGrowsAReleaseWithEachPodsVolumeInItsZone(t *testing.T) {
	t.Parallel()
	k, chart := startControlPlane(t), must.Get(filepath.Abs(ownChart))
	k.must("helm", "install", "counts", chart, "--set=image.repository=v", "--set-file=features="+must.Get(filepath.Abs(featureFile)),
		`--set-json=zones=[{"name":"a","storageClass":"a"},{"name":"b","storageClass":"b"},{"name":"c","storageClass":"c"}]`)
	k.must("helm", "upgrade", "counts", chart, "--reuse-values", "--set=adminTokenSecret=counts-admin,nodes=5")
	k.await("counts-0 counts-1 counts-2 counts-3 counts-4", "get", "pods", nodePods, "-ojsonpath={.items[*].metadata.name}")
	k.await("a b c a b", "get", "persistentvolumeclaims", "-ojsonpath={.items[*].spec.storageClassName}")
}
