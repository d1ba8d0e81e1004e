package kafka_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// consumeAndRebuild leaves the former id of the topic in the cluster alone.
func (r *rig) consumeAndRebuild() {
	c := r.start(topic, "g")
	r.await("the copy of the note", func() bool { return must.Get(r.Admin.Map(r.t.Context())).Topics != nil })
	r.stop(c)
	r.remake(topic)
	must.Succeed(r.t, r.brokers.DeleteTopic("g.dead-letters"))
	r.produceUnderOneKey(topic, "c", "first")
}

func TestAPromotedStandbyNoticesARemadeTopic(t *testing.T) {
	t.Parallel()
	r, dir, place := newRig(t, 1), t.TempDir(), t.TempDir()
	r.consumeAndRebuild()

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

	c := r.start(topic, "g")
	noticed := func() bool { return strings.Contains(c.log(), "made again") }
	r.await("a commit or a failure", func() bool { return noticed() || r.uncommitted(topic, "g") == 0 })
	if !noticed() {
		t.Error("the consumer went on")
	}
}

func TestARemadeTopicIsNoticedAfterOthersHaveCrowdedItsIDOut(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.consumeAndRebuild()
	var others cluster.Topics
	for reader := uint32(0); !others.Full(); reader++ {
		others = append(others, cluster.Topic{Reader: reader, ID: 1})
	}
	sender := transfer.NewSender(transfer.Client{Addr: r.Nodes[0].Addr, Call: r.Admin.Call}, new(cluster.Map), "", time.Minute)
	must.Succeed(t, sender.NoteTopics(t.Context(), others))
	r.awaitFailure(r.start(topic, "g"), "deleted and made again")
	r.consumeAll(topic, "g", "--skip-deleted")
	r.produceUnderOneKey(topic, "c", "second")
	r.consumeAll(topic, "g")
}
