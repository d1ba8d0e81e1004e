package consume

import (
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/model/feature/featurefile"
)

func TestOnlyARefusalForALostRegionsErasedEventIsFinal(t *testing.T) {
	now := time.Now()
	whole, lacking := &cluster.Map{Features: featurefile.Reference()}, &cluster.Map{Features: featurefile.Reference()}
	lacking.Coverage.Gaps = []coverage.Gap{{Until: now.UnixMilli()}}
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
