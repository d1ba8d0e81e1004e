package kafka_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/internal/tools/devcluster"
)

func TestRevisionsOfAnyAgeCountAndNoneTakesItsRecordsTime(t *testing.T) {
	t.Parallel()
	r := newRigOf(t, devcluster.Options{Nodes: 1, Features: "../../../examples/features/payment-life.yaml"})
	outcome := func(card, time, fields string) *kgo.Record {
		return kgo.StringRecord(fmt.Sprintf(`{"id": %q, "type": "auth_outcome", %s "fields": {"card": %[1]q, %[3]s}}`, card, time, fields))
	}
	ages := map[string]time.Duration{"recent": time.Minute, "old": 20 * day}
	for card, age := range ages {
		at := fmt.Sprintf(`"time": %d,`, time.Now().Add(-age).UnixMilli())
		undated := outcome(card, "", `"status": "reversed", "rev": 3`)
		undated.Timestamp = time.Now().Add(-age - time.Second) // with this time it would win
		r.produce(
			outcome(card, at, `"amount": 120, "status": "captured", "rev": 2`), outcome(card, at, `"amount": 100, "status": "approved"`),
			outcome(card, at, `"status": "expired", "rev": 1`), undated,
		)
	}
	r.consumeAll(topic, "g")
	for card := range ages {
		r.expect("card_spend_30d", card, 120)
	}
	if letters := r.uncommitted("g.dead-letters", "nobody"); letters != 2 {
		t.Errorf("%d records were set aside, not the 2 without a time", letters)
	}
}
