package kafka_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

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
