package kafka_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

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

// note returns what the group has noted of its topics' ids.
func (r *rig) note() (ids map[uint32]uint32) {
	offsets, _ := r.admin.FetchOffsets(r.t.Context(), "g") // a new group has none
	note, _ := offsets.Lookup("g.dead-letters", 0)
	_ = json.Unmarshal([]byte(note.Metadata), &ids) // likewise
	return ids
}

// Members that join together each read the note before any has written it, so only the last one's stays.
func TestAMemberAlsoNotesTheTopicsOfOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	must.Succeed(t, r.brokers.CreateTopic("another", 1, nil))
	r.produceUnderOneKey("another", "c", "first")
	r.kafkaClient(kgo.ConsumerGroup("g"), kgo.ConsumeTopics("another")).PollFetches(t.Context())
	c := r.start(topic+",another", "g")
	r.await("the note", func() bool { return r.note() != nil })
	if r.stop(c); len(r.note()) != 2 {
		t.Errorf("the note is %v", r.note())
	}
}

func TestARemadeTopicIsNoticedAfterTheDeadLettersWereDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.consumeAndRebuild()
	r.awaitFailure(r.start(topic, "g"), "deleted and made again")
}
