package main

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

func parseServe(t *testing.T, settings string, args ...string) (*serveCommand, error) {
	return parseWith[serveCommand](t, settings, append([]string{"serve"}, args...)...)
}

func TestFlagsBeatTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	t.Setenv("VELOCITY_NAME", "environment")
	t.Setenv("VELOCITY_CLUSTER", "environment")
	c, err := parseServe(t, `
name: file
cluster: file
data-dir: /data
peers: [a=a:1, b=b:1]
memory: 1GiB
close-after: 5s
seats: 5
insecure: true
`, "--name=flag")
	must.Succeed(t, err)
	if c.Name != "flag" || c.Cluster != "environment" || c.DataDir != "/data" ||
		!slices.Equal(c.Peers, []string{"a=a:1", "b=b:1"}) ||
		c.Memory != 1<<30 || c.CloseAfter != 5*time.Second || c.Seats != 5 || !c.Insecure {
		t.Errorf("got %+v", c)
	}
}

func TestTheImagesDefaultsYieldToEverySetting(t *testing.T) {
	dockerfile, err := os.ReadFile("../../deploy/Dockerfile")
	must.Succeed(t, err)
	for _, variable := range regexp.MustCompile(`(VELOCITY_\w+)=(\S+)`).FindAllStringSubmatch(string(dockerfile), -1) {
		t.Setenv(variable[1], variable[2])
	}
	expect := func(settings, dataDir, listen string) {
		t.Helper()
		c, err := parseServe(t, "name: a\n"+settings)
		must.Succeed(t, err)
		if c.DataDir != dataDir || c.Listen != listen {
			t.Errorf("with %q, the folder is %s and the address %s", settings, c.DataDir, c.Listen)
		}
	}
	expect("", "/var/lib/velocity", ":7400")
	expect("data-dir: /data\nlisten: h:1\n", "/data", "h:1")
	t.Setenv("VELOCITY_LISTEN", "h:2")
	expect("", "/var/lib/velocity", "h:2")
}

func TestATypoInTheSettingsIsRefused(t *testing.T) {
	if _, err := parseServe(t, "name: a\ndata-dir: /data\nmemroy: 1GiB\n"); err == nil || !strings.Contains(err.Error(), "memroy") {
		t.Errorf("got %v", err)
	}
}

func TestAFileGivesNoFlagThatMustBeTyped(t *testing.T) {
	for _, name := range []string{"complete", "yes", "id-prefix"} {
		if _, err := parseServe(t, "name: a\ndata-dir: /data\n"+name+": true\n"); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	file := filepath.Join(t.TempDir(), "node.yaml")
	must.Succeed(t, os.WriteFile(file, []byte("shards: 20\n"), 0o600))
	if _, err := newParser().Parse([]string{"status", "--config", file}); err != nil {
		t.Errorf("status took a node's shard count for its own flag: %v", err)
	}
}

func TestEveryCommandsHelpHasExamples(t *testing.T) {
	for _, command := range newParser().Model.Children {
		if command.Type == kong.CommandNode && !strings.Contains(command.Detail, "velocity "+command.Name) {
			t.Errorf("%s has no example", command.Name)
		}
	}
}

func TestPeersGetTheSameIDsInAnyOrder(t *testing.T) {
	want := []cluster.Node{{ID: 1, Name: "n2", Addr: "[::1]:1", Zone: "z"}, {ID: 2, Name: "n10", Addr: "h:1"}}
	if got, err := parsePeers([]string{"n10=h:1", " n2=[::1]:1@z"}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, bad := range []string{"h:1", "a=h", "a=:1", "a=0.0.0.0:1", "a/b=h:1", "a=h:1,a=h:2", "a=h:1,b=h:1"} {
		if _, err := parsePeers(strings.Split(bad, ",")); err == nil {
			t.Errorf("%q passed", bad)
		}
	}
}
