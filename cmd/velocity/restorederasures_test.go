package main

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// startWithSecretOf starts a cluster of one node that can load another's events.
func startWithSecretOf(t *testing.T, source *devcluster.Cluster, standby bool) *devcluster.Cluster {
	dir := t.TempDir()
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "credentials"), 0o700))
	must.Succeed(t, os.Link(source.CredentialsFile(security.SecretFile), filepath.Join(dir, "credentials", security.SecretFile)))
	return devtest.Start(t, devcluster.Options{Nodes: 1, Dir: dir, Standby: standby})
}

func TestCommandsThatLoadErasuresEndOnceTheyAreInEffect(t *testing.T) {
	t.Parallel()
	source, place, exported := devtest.Start(t, devcluster.Options{Nodes: 1}), t.TempDir(), filepath.Join(t.TempDir(), "events.jsonl")
	standby, blank := startWithSecretOf(t, source, true), startWithSecretOf(t, source, false)
	expectInEffect := func(c *devcluster.Cluster, command string, erasures int) {
		t.Helper()
		expectOutput(t, c, command, 0)
		if got := must.Get(c.Admin.Erasures(devtest.Context(t))); got.InEffect != erasures {
			t.Errorf("%s has ended with %d of %d erasures in effect", command, got.InEffect, erasures)
		}
	}
	pay(t, source, "a", "first", 1)
	pay(t, source, "b", "second", 1)
	expectOutput(t, source, "erase card=first --yes", 0)
	must.Succeed(t, os.WriteFile(exported, []byte(expectOutput(t, source, "export events", 0)), 0o600))
	expectInEffect(blank, "import --complete "+exported, 1)

	expectOutput(t, source, "demote", 0)
	expectOutput(t, source, "backup "+place, 0)
	expectInEffect(standby, "restore "+place, 1)

	expectOutput(t, source, "erase card=second --yes", 1, "in effect on this standby")
	expectOutput(t, source, "backup "+place, 0)
	expectInEffect(standby, "promote", 2)
}
