//go:build helm

package deploy

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// These tests run the packages' command lines as plain processes. Only their paths and addresses are changed.

func TestMain(m *testing.M) { devtest.Main(m) }

const featureFile = "../internal/model/feature/featurefile/tallowmere.yaml"

func read(path string) string { return string(must.Get(os.ReadFile(path))) }

// setting returns the words that follow a prefix at the start of a line.
func setting(file, prefix string) []string {
	return strings.Fields(regexp.MustCompile(`(?m)^` + prefix + `(.*)$`).FindStringSubmatch(read(file))[1])
}

// A host stands in for a machine or a pod.
type host struct {
	addr  string
	local *strings.Replacer // turns its paths and addresses into the test's
}

// newHosts takes each node as NAME=HOST:PORT, and returns the folder with their credentials too.
func newHosts(t *testing.T, dataDir string, peers ...string) (hosts []host, credentials string) {
	t.Helper()
	places := must.Get(devcluster.New(devcluster.Options{Nodes: len(peers), Dir: t.TempDir(), Binary: devtest.Binary(t)}))
	t.Cleanup(func() { must.Succeed(t, places.Destroy()) })
	var addrs []string
	for i, peer := range peers {
		_, addr, _ := strings.Cut(peer, "=")
		addrs = append(addrs, addr, places.Nodes[i].Addr)
	}
	for _, n := range places.Nodes {
		own := []string{":7400", n.Addr, dataDir, n.DataDir, "/etc/velocity", t.TempDir(), "/var/lib", t.TempDir()}
		hosts = append(hosts, host{n.Addr, strings.NewReplacer(append(own, addrs...)...)})
	}
	credentials = filepath.Join(t.TempDir(), "creds")
	if made := devtest.Run(t, "certs", "--dir", credentials, "--peers", hosts[0].local.Replace(strings.Join(peers, ","))); made.Code != 0 {
		t.Fatal(made.Stderr)
	}
	return hosts, credentials
}

func (h host) install(t *testing.T, path, content string) {
	t.Helper()
	path = h.local.Replace(path)
	must.Succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
	must.Succeed(t, os.WriteFile(path, []byte(content), 0o440))
}

func (h host) start(t *testing.T, env, args []string) {
	t.Helper()
	command, output := exec.CommandContext(t.Context(), devtest.Binary(t)), new(bytes.Buffer)
	command.Env, command.Stdout, command.Stderr = []string{"VELOCITY_MEMORY=512MiB"}, output, output
	for _, variable := range env {
		command.Env = append(command.Env, h.local.Replace(variable))
	}
	for _, arg := range args {
		command.Args = append(command.Args, h.local.Replace(arg))
	}
	must.Succeed(t, command.Start())
	t.Cleanup(func() {
		if err := command.Wait(); t.Failed() {
			t.Logf("%v ended with %v:\n%s", command.Args, err, output)
		}
	})
}

// found runs "velocity init" beside the credentials' folder.
func (h host) found(t *testing.T, credentials string, flags []string) {
	t.Helper()
	command := exec.CommandContext(devtest.Context(t), devtest.Binary(t), slices.Concat([]string{"init"}, flags, []string{"--addr", h.addr})...)
	for i, arg := range command.Args {
		command.Args[i] = h.local.Replace(arg)
	}
	command.Dir = filepath.Dir(credentials)
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "Founded a new cluster") {
		t.Fatalf("%v ended with %v:\n%s", command.Args, err, output)
	}
}

// await probes as the kubelet does, with no token and no check of the certificate.
func (h host) await(t *testing.T, scheme, path string) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	request := must.Get(http.NewRequestWithContext(devtest.Context(t), http.MethodGet, scheme+"://"+h.addr+path, nil))
	devtest.Eventually(t, func() error {
		reply, err := client.Do(request)
		if err != nil {
			return err
		}
		if reply.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s gave %s", request.URL, reply.Status)
		}
		return cmp.Or(err, reply.Body.Close())
	})
}

func TestTheUnitsAndTheImagesCommandsMakeACluster(t *testing.T) {
	t.Parallel()
	hosts, credentials := newHosts(t, "/var/lib/velocity", "n1=10.0.1.10:7400", "n2=10.0.2.10:7400", "n3=10.0.3.10:7400")
	for i, h := range hosts {
		name := fmt.Sprint("n", i+1)
		for _, file := range []string{"ca.pem", "secret", "tokens", name + ".pem", name + ".key"} {
			h.install(t, "/etc/velocity/credentials/"+file, read(filepath.Join(credentials, file)))
		}
		h.install(t, "/etc/velocity/features.yaml", read(featureFile))
		h.install(t, "/etc/velocity/node.yaml", h.local.Replace(strings.Replace(read("systemd/node.yaml"), "name: n1", "name: "+name, 1)))
	}
	fromUnit := setting("systemd/velocity.service", "ExecStart=")[1:]
	hosts[0].start(t, nil, fromUnit)
	hosts[1].start(t, nil, fromUnit)
	hosts[2].start(t, setting("Dockerfile", "ENV "), setting("../docs/deploy.md", "  -v .* velocity:1.0.0 "))
	hosts[0].found(t, credentials, setting("../docs/deploy.md", "velocity init "))
	for _, h := range hosts {
		h.await(t, "https", "/readyz")
	}
}

// A release is the chart's pods.
type release struct {
	hosts       []host
	credentials string
}

func newRelease(t *testing.T, mostPods int) (r release) {
	t.Helper()
	var peers []string
	for i := range mostPods {
		peers = append(peers, fmt.Sprintf("counts-%d=counts-%[1]d.counts-nodes.fraud.svc:7400", i))
	}
	r.hosts, r.credentials = newHosts(t, "/var/lib/velocity/data", peers...)
	return r
}

// prepare mounts a pod's Secrets on a host, and returns the arguments of its containers.
func (r release) prepare(t *testing.T, pod any, number int) (commands [][]string) {
	t.Helper()
	var keys []string
	for _, file := range must.Get(os.ReadDir(r.credentials)) {
		keys = append(keys, file.Name())
	}
	name := fmt.Sprint("counts-", number)
	for path, key := range secretFiles(pod, name, keys) {
		must.Succeed(t, os.RemoveAll(r.hosts[number].local.Replace(path)))
		r.hosts[number].install(t, path, read(filepath.Join(r.credentials, key)))
	}
	for _, container := range at(pod, "containers").([]any) {
		var args []string
		for _, arg := range at(container, "args").([]any) {
			args = append(args, strings.NewReplacer("$(POD_NAME)", name, "$(REQUESTED_CORES)", "2").Replace(arg.(string)))
		}
		commands = append(commands, args)
	}
	return commands
}

// start runs some of a StatefulSet's pods until they are ready. The first ones found the cluster.
func (r release) start(t *testing.T, set object, from, to int) {
	t.Helper()
	pod := at(set, "spec", "template", "spec")
	container := at(pod, "containers").([]any)[0]
	await := func(h host, probe string) {
		h.await(t, strings.ToLower(at(container, probe, "httpGet", "scheme").(string)), at(container, probe, "httpGet", "path").(string))
	}
	for i, h := range r.hosts[from:to] {
		h.start(t, setting("Dockerfile", "ENV "), r.prepare(t, pod, from+i)[0])
		await(h, "startupProbe") // the first has no peer yet
		await(h, "livenessProbe")
	}
	if from == 0 {
		r.hosts[0].found(t, r.credentials, setting("helm/velocity/templates/NOTES.txt", `  velocity init `))
	}
	for _, h := range r.hosts[from:to] {
		await(h, "readinessProbe")
	}
}

func TestTheChartsPodsPassTheirProbes(t *testing.T) {
	t.Parallel()
	newRelease(t, 3).start(t, mustRender(t, nil), 0, 3)
}

func TestAReleaseGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	r, settings := newRelease(t, 6), []string{"extraArgs={--replace-after=5s}"}
	r.start(t, mustRender(t, nil, settings...), 0, 3)
	awaitStatus := func(text string) {
		devtest.Eventually(t, func() error {
			status := devtest.Run(t, "status", "--addr", r.hosts[0].addr, "--ca", filepath.Join(r.credentials, "ca.pem"),
				"--token-file", filepath.Join(r.credentials, "admin.token")).Stdout
			if !strings.Contains(status, text) || strings.Contains(status, "Going from") {
				return fmt.Errorf("the status is %s", status)
			}
			return nil
		})
	}
	// As helm template does, these renderings see nothing of what is installed.
	runJob := func(hook string, wantCode int, settings ...string) {
		job := must.Get(renderKind(t, hook, nil, settings...))
		args := r.prepare(t, at(job, "spec", "template", "spec"), 0)[0]
		for i, arg := range args {
			args[i] = r.hosts[0].local.Replace(arg)
		}
		if result := devtest.Run(t, args...); result.Code != wantCode {
			t.Fatalf("%v: %+v", args, result)
		}
	}
	runJob("pre-upgrade", 0, "adminTokenSecret=admin", "nodes=6")
	r.start(t, mustRender(t, nil, append(settings, "adminTokenSecret=admin", "nodes=6")...), 3, 6)
	awaitStatus("6 of 6 up\nShards: 2 ok")
	runJob("pre-rollback", 1, "nodes=3") // a revision without the token stops the rollback
	runJob("pre-rollback", 0, "adminTokenSecret=admin", "nodes=5")
	awaitStatus("5 of 5 up\nShards: 1 ok")
	runJob("pre-upgrade", 0, "adminTokenSecret=admin", "nodes=3")
	awaitStatus("3 of 3 up\nShards: 1 ok")
}

func TestARollbackThatDeletesNoPodNeedsNoCluster(t *testing.T) {
	t.Parallel()
	const nowhere = "no..such..pod:7400" // a malformed name is never sent to a resolver
	if result := devtest.Run(t, "node", "remove", "counts-3", "--onward", "--addr="+nowhere, "--if-resolves="+nowhere); result.Code != 0 {
		t.Errorf("%+v", result)
	}
}

func TestTheSentinelIsReadyOnlyWhileEveryNodeIs(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	pod := at(must.Get(renderKind(t, "Deployment", nil)), "spec", "template", "spec")
	container, addr := at(pod, "containers").([]any)[0], newRelease(t, 1).hosts[0].addr
	local := []string{":7401", addr, "/etc/velocity/credentials/ca.pem", c.CredentialsFile("ca.pem")}
	for i, n := range c.Nodes {
		local = append(local, fmt.Sprintf("counts-%d.counts-nodes.fraud.svc:7400", i), n.Addr)
	}
	var args []string
	for _, arg := range at(container, "args").([]any) {
		args = append(args, arg.(string))
	}
	sentinel, path := host{addr, strings.NewReplacer(local...)}, at(container, "readinessProbe", "httpGet", "path").(string)
	sentinel.start(t, nil, args)
	sentinel.await(t, "http", path)

	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	host{addr: c.Nodes[0].Addr}.await(t, "https", "/routez")
	reply, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addr+path, nil)))
	must.Succeed(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the sentinel gave %s", reply.Status)
	}
}
