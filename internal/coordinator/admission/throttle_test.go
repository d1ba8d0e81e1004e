package admission

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
)

func TestARationHoldsBackOnlyItsKindOnItsShardAndOnlyForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		eventType uint8
		shard     cluster.ShardID
		after     time.Duration
		sent      int
	}{
		"the same": {login, 1, 0, 25}, "another type": {payment, 1, 0, 100}, "another shard": {login, 2, 0, 100},
		"unrenewed": {login, 1, rationLasts + 1, 100},
	} {
		var throttle Throttle
		rationed, ticket := Ticket{Type: login, Timeout: Hurry}, Ticket{Type: c.eventType, Timeout: Hurry}
		throttle.Note(rationed.Kind(0), Ration{Shard: 1, Share: WholeShare / 4}, 0)
		sent := 0
		for range 100 {
			if !throttle.Refuses(ticket.Kind(0), func(id cluster.ShardID) bool { return id == c.shard }, c.after) {
				sent++
			}
		}
		if sent != c.sent {
			t.Errorf("%s: %d of 100 calls were sent", name, sent)
		}
	}
}
