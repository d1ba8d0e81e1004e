package consume_test

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugARemadeTopicPassesOnceItsGroupHasExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.produceUnderOneKey(topic, "c", "first")
	r.consumeAll(topic, "g")
	r.produceUnderOneKey(topic, "c", "unread")
	r.remake(topic)
	must.Get(r.admin.DeleteGroup(t.Context(), "g"))
	r.produceUnderOneKey(topic, "c", "last")
	c := r.start(topic, "g")
	failed := func() bool { return strings.Contains(c.log(), "velocity: ") }
	r.await("a commit or a failure", func() bool { return failed() || r.uncommitted(topic, "g") == 0 })
	var broken error
	if !failed() {
		r.stop(c)
		r.expect("card_auths_1h", "c", 2)
		broken = errors.New("the count is ok 2 for 3 events")
	}
	knownbug.Shows(t, "a topic is made again, and its group's offsets expire", broken)
}
