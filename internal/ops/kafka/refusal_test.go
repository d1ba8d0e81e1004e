package kafka

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
)

func TestOnlyARefusalForALostRegionsErasedEventIsFinal(t *testing.T) {
	now := time.Now()
	whole, lacking := &cluster.Map{Features: featurefile.Reference()}, &cluster.Map{Features: featurefile.Reference()}
	lacking.Coverage.Gaps = []region.Gap{{Until: now.UnixMilli()}}
	refused := func(reason answer.Reason) *client.Reply {
		return &client.Reply{Outcome: client.Refused, AsOf: now, Features: []client.Feature{{Reason: reason}}}
	}
	if !mayReplayLackingEvent(refused(answer.Erasing), lacking) {
		t.Error("a refusal that may last for an id memory is retried")
	}
	if mayReplayLackingEvent(refused(answer.Erasing), whole) || mayReplayLackingEvent(refused(answer.Overloaded), lacking) {
		t.Error("a refusal that passes isn't retried")
	}
}

func TestARecordThatIsRefusedForALostRegionsErasedEventBecomesADeadLetter(t *testing.T) {
	now := time.Now()
	for letters, gaps := range [][]region.Gap{nil, {{Until: now.UnixMilli()}}} {
		m := &cluster.Map{ID: fmt.Sprint(t.Name(), letters), Features: featurefile.Reference()}
		m.Coverage.Gaps = gaps
		live := pool.New(pool.Options{}, m, event.NewHasher(nil))
		t.Cleanup(live.Close)
		w, it := worker{Options: &Options{Live: live, Metrics: new(Metrics)}}, new(item)
		it.call.Reply = client.Reply{Outcome: client.Refused, AsOf: now, Features: []client.Feature{{Reason: answer.Erasing}}}
		if settled := w.settle(it); settled != (letters == 1) || len(w.letters) != letters {
			t.Errorf("with the gaps %v, settled is %v, and the letters are %v", gaps, settled, w.letters)
		}
	}
}
