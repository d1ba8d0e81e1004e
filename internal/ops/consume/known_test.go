package consume_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

func TestKnownBugAPromotedStandbyMissesARemadeTopic(t *testing.T) {
	t.Parallel()
	r, dir, place := newRig(t, 1), t.TempDir(), t.TempDir()
	c := r.start(topic, "g")
	r.await("the copy of the note", func() bool { return must.Get(r.Admin.Map(t.Context())).Topics != nil })
	r.stop(c)
	r.remake(topic)
	must.Succeed(t, r.brokers.DeleteTopic("g.dead-letters"))
	r.produceUnderOneKey(topic, "c", "first")

	secret := must.Get(os.ReadFile(r.CredentialsFile(security.SecretFile)))
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "credentials"), 0o700))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "credentials", security.SecretFile), secret, 0o600))
	run := func(args ...string) {
		if result := devtest.Run(t, append(args, "--addr", r.Nodes[0].Addr)...); result.Code != 0 {
			t.Fatal(args, result)
		}
	}
	run("demote")
	run("backup", place)
	r.Cluster = devtest.Start(t, devcluster.Options{Nodes: 1, Dir: dir, Standby: true})
	run("restore", place)
	run("promote")

	c = r.start(topic, "g")
	noticed := func() bool { return strings.Contains(c.log(), "made again") }
	r.await("a commit or a failure", func() bool { return noticed() || r.uncommitted(topic, "g") == 0 })
	var broken error
	if !noticed() {
		broken = errors.New("the consumer went on")
	}
	knownbug.Shows(t, "a backup lacks the topics' ids", broken)
}
