package kafka_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestAConsumerGoesOnIfTheClusterGoesBackPastItsMap(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	n := r.Nodes[0]
	n.Stop()
	must.Succeed(t, os.CopyFS(n.DataDir+".copy", os.DirFS(n.DataDir)))
	devtest.Restart(t, n)
	if result := devtest.Run(t, "erase", "card=other", "--yes", "--addr", n.Addr); result.Code != 0 { // which takes a new map
		t.Fatalf("%+v", result)
	}
	c := r.start(topic, "g")
	r.produce(payment("a", "card", 0))
	r.awaitCommits(topic, "g")

	n.Stop()
	must.Succeed(t, os.RemoveAll(n.DataDir))
	must.Succeed(t, errors.Join(os.Rename(n.DataDir+".copy", n.DataDir), n.ForgetWitness()))
	devtest.Restart(t, n)
	r.await("the lost event", func() bool { return r.okValue("card_auths_1h", "card") == 1 })
	r.produce(payment("b", "card", 0))
	r.awaitCommits(topic, "g")
	r.stop(c)
	r.expect("card_auths_1h", "card", 2)
}

// Its offsets are committed, and the map is the same. Only the shard's break shows that events may be lost.
func TestAConsumerRestoresWhatTheClusterLostByGoingBack(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"running": true, "started afterwards": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			n := r.Nodes[0]
			c := r.start(topic, "g")
			r.produce(payment("a", "card", 0))
			r.awaitCommits(topic, "g")
			n.Pause()
			must.Succeed(t, os.CopyFS(n.DataDir+".copy", os.DirFS(n.DataDir)))
			n.Resume()
			r.produce(payment("b", "card", 0), payment("late", "card", 20*time.Minute)) // whose timestamp is long before the break
			r.awaitCommits(topic, "g")
			if !running {
				r.stop(c)
			}

			n.Kill()
			must.Succeed(t, os.RemoveAll(n.DataDir))
			must.Succeed(t, errors.Join(os.Rename(n.DataDir+".copy", n.DataDir), n.ForgetWitness()))
			devtest.Restart(t, n)
			if !running {
				c = r.start(topic, "g")
			}
			r.await("the lost events", func() bool { return r.okValue("card_auths_1h", "card") == 3 })
			r.produce(payment("c", "card", 0))
			r.awaitCommits(topic, "g")
			r.stop(c)
			r.expect("card_auths_1h", "card", 4)

			next := r.start(topic, "g")
			r.produce(payment("d", "card", 0))
			r.awaitCommits(topic, "g")
			if strings.Contains(next.log(), "consuming records again") {
				t.Error("it went back twice for one break")
			}
		})
	}
}

func TestGoingBackAsksAboutAllPartitionsAtOnceAndNeedsNoSeed(t *testing.T) {
	t.Parallel()
	const wide, partitions = "wide", 64
	r := newRig(t, 1)
	must.Succeed(t, r.brokers.CreateTopic(wide, partitions, nil))
	c, seeds := r.start(wide, "g"), int32(len(r.brokers.ListenAddrs()))
	_, _, err := r.brokers.AddNode(seeds, 0)
	must.Succeed(t, errors.Join(err, r.brokers.MoveTopicPartition(wide, 0, seeds)))
	r.transact(wide, "before", partitions, kgo.TryCommit)
	r.awaitCommits(wide, "g")
	for seed := range seeds {
		must.Succeed(t, r.brokers.RemoveNode(seed))
	}
	var starts atomic.Int64 // how often a partition's first offset was asked for, which the reports of the lag do too
	r.brokers.ControlKey(kmsg.ListOffsets.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if asked := request.(*kmsg.ListOffsetsRequest).Topics[0]; asked.Topic == wide && asked.Partitions[0].Timestamp == -2 {
			starts.Add(int64(len(asked.Partitions)))
		}
		return nil, nil, false
	})
	n := r.Nodes[0]
	n.Kill()
	must.Succeed(t, n.ForgetWitness())
	devtest.Restart(t, n)
	r.await("the replay", func() bool { return strings.Count(c.log(), "consuming records again") >= partitions })
	if starts.Load() >= partitions*partitions/2 {
		t.Errorf("it asked for %d first offsets", starts.Load())
	}
}
