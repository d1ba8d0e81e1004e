package consume_test

import (
	"slices"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestARemadeTopicIsNoticedAfterItsGroupHasExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	consumeAndExpire := func(flags ...string) {
		before := must.Get(r.Admin.Map(t.Context())).Topics
		c := r.start(topic, "g", flags...)
		r.awaitCommits(topic, "g")
		r.await("the copy of the note", func() bool { return !slices.Equal(must.Get(r.Admin.Map(t.Context())).Topics, before) })
		r.stop(c)
		must.Get(r.admin.DeleteGroup(t.Context(), "g"))
	}
	r.produceUnderOneKey(topic, "c", "first")
	consumeAndExpire()
	r.produceUnderOneKey(topic, "c", "unread")
	r.remake(topic)
	r.produceUnderOneKey(topic, "c", "second")
	for range 2 {
		r.awaitFailure(r.start(topic, "g"), "deleted and made again")
	}
	consumeAndExpire("--skip-deleted")
	r.consumeAll(topic, "g") // it has only expired
	r.startBrokers(nil)      // whose topic is another
	r.produceUnderOneKey(topic, "c", "third")
	r.consumeAll(topic, "g")
	r.expect("card_auths_1h", "c", 3)
}
