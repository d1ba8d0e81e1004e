package kafka_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestTimesInSecondsAreSetAside(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	stamped := payment("stamped", "c", 0)
	stamped.Timestamp = time.UnixMilli(time.Now().Unix())
	r.produce(stamped, kgo.StringRecord(fmt.Sprintf(`{"id":"dated","type":"auth","time":%d,"fields":{"card":"c"}}`, time.Now().Unix())))
	r.consumeAll(topic, "g")
	if letters := r.uncommitted("g.dead-letters", "nobody"); letters != 2 {
		t.Errorf("%d of 2 records were set aside", letters)
	}
}

func TestDeadLettersLastAndKeepTheirEventsTimes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	refuseAtFirst := func(times int, err *kerr.Error) func(string) {
		return func(letters string) {
			r.brokers.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Topic: letters, Err: err, Count: times})
		}
	}
	makeWith := func(settings map[string]string) func(string) {
		return func(letters string) { must.Succeed(t, r.brokers.CreateTopic(letters, 1, settings)) }
	}
	cases := map[string]func(letters string){
		"missing":            func(string) {},
		"made-by-0.4":        makeWith(nil),
		"keeps-a-day":        makeWith(map[string]string{"retention.ms": "86400000"}),
		"refuses-timestamps": refuseAtFirst(2, kerr.InvalidTimestamp),
		"refuses-keys":       refuseAtFirst(3, kerr.InvalidRecord),
	}
	for name, prepare := range cases {
		must.Succeed(t, r.brokers.CreateTopic(name, 1, nil))
		record := payment(name, name, 10*day)
		record.Topic, record.Value = name, []byte(strings.Replace(string(record.Value), "amount", "shop", 1))
		r.produce(record)
		prepare(name + ".dead-letters")
		c := r.start(name, name)
		r.awaitCommits(name, name)
		r.stop(c)
		if warned := strings.Contains(c.log(), "may delete dead letters"); warned != (name == "keeps-a-day") {
			t.Errorf("%s: the log is %s", name, c.log())
		}
	}
	r.brokers.ApplyRetention()
	r.apply("fields:\n", "fields:\n  shop: key\n")
	for name := range cases {
		r.consumeAll(name+".dead-letters", name+"-again")
		r.expect("card_auths_30d", name, 1)
		r.expect("card_auths_1h", name, 0)
	}
}

func TestUnfitTopicsAreRefusedAtTheStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	must.Succeed(t, r.brokers.CreateTopic("compacted", 1, map[string]string{"cleanup.policy": "compact"}))
	r.awaitFailure(r.start(topic, "g", "--dead-letters", "compacted"), "it is compacted")
	r.brokers.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Metadata}, Topic: "a:b.dead-letters", Err: kerr.InvalidTopicException, Count: -1})
	r.awaitFailure(r.start(topic, "a:b"), "INVALID_TOPIC")
	r.awaitFailure(r.start("a:b.dead-letters", "g"), "INVALID_TOPIC")
}

func TestASignalEndsAConsumerWhoseDeadLettersGetNoAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.produce(kgo.StringRecord("no JSON"))
	unanswered := r.brokers.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.RequestTimedOut, Count: -1})
	c := r.start(topic, "g")
	r.await("a dead letter", func() bool { return unanswered.Hits() > 0 })
	defer context.AfterFunc(devtest.Context(t), func() { _ = c.Process.Kill() })()
	r.stop(c)
	if r.uncommitted(topic, "g") != 1 {
		t.Error("the record was committed, though Kafka never confirmed its dead letter")
	}
}
