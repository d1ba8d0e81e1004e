package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/internal/ops/kafka"
	"example.com/velocity/internal/testing/must"
)

func TestDeletedDeadLettersGetANewTopic(t *testing.T) {
	t.Parallel()
	r, letters := newRig(t, 1), kafka.UsualDeadLetters("g")
	c := r.start(topic, "g")
	bad := func() *kgo.Record { return &kgo.Record{Value: []byte("no event")} }
	r.produce(payment("a", "card", 0), bad())
	r.awaitCommits(topic, "g")
	must.Get(r.admin.DeleteTopic(t.Context(), letters))
	r.await("a new topic", func() bool { return must.Get(r.admin.ListTopics(t.Context(), letters)).Has(letters) })
	r.produce(payment("b", "card", 0), bad())
	r.awaitCommits(topic, "g")
	r.stop(c)
	r.expect("card_auths_30d", "card", 2)
}
