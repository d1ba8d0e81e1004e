package compat

import (
	"os"
	"testing"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// answerFor returns what a caller is told of the one feature of a key.
func (c *testCluster) answerFor(key intake.Field) (only answer.Value) {
	var request intake.Request
	c.must(request.Read(c.nodes[0].Map().Features, hasher, &intake.Query{Fields: []intake.Field{key}}))
	call := c.call(&coordinator.Call{Event: request.Encoded, Groups: request.Groups})
	for _, value := range request.Answers(&call.Values, call.AsOf) {
		only = value
	}
	return only
}

func TestAnUpgradeFlagsTheKeysThatTheFirstReleaseHashedOtherwise(t *testing.T) {
	disk, m := open(t, must.Get(os.ReadFile("testdata/formats-4-released.tar.gz")))
	c := start(t, disk, m, historyTakes)
	c.awaitRefill()
	c.await("the upgrade's date", func() bool { return !c.nodes[0].Map().Features.Respelling() })
	if after := c.nodes[0].Map().Features.Respelled - c.Wall(); after < feature.Minute || after > 5*feature.Minute {
		t.Errorf("the upgrade is dated %d ms from now", after)
	}
	for key, want := range map[intake.Field]answer.Status{
		intake.Text("email", "ada@example.com"):       answer.Stale,
		intake.Text("email", "ada\u200b@example.com"): answer.Unavailable,
		intake.Text("ip", "192.0.2.7"):                answer.Stale,
		intake.Text("ip", "64:ff9b::c000:207"):        answer.Unavailable,
	} {
		if got := c.answerFor(key); got.Status != want {
			t.Errorf("%v reads %+v", key, got)
		}
	}
}
