package rollout

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/testing/must"
)

// Exports and explanations take the earliest arrival of a home and its unconfirmed guests.
func TestARetiringShardPassesOnAGuestsArrival(t *testing.T) {
	const logged = 5 * feature.Hour
	defs := &feature.Set{}
	defs.Routing.Target = routing.Even(1)
	passedOn := func(flags event.RowFlags) (arrived int64) {
		row, to := event.Row{Flags: flags}, delivery.RowsByShard{}
		must.Succeed(t, row.Event.Decode(new(event.Builder).Append(nil, event.NewHasher([]byte("secret")), event.Head{ID: "late", Time: feature.Hour})))
		(&giving{shard: 1, defs: defs, retires: true}).add(to, 1, logged, &row, 1<<10, new(tally))
		for _, rows := range to[0] {
			must.Succeed(t, event.EachRow(rows, func(offered *event.Row) error {
				stamp, _ := offered.Event.Stamp()
				if offered.Flags == event.Home || offered.MayLackHome(0) {
					arrived = stamp.Arrived
				}
				return nil
			}))
		}
		return arrived
	}
	for _, flags := range []event.RowFlags{event.Home, event.Forward} {
		if got := passedOn(flags); got != logged {
			t.Errorf("a row with the flags %d is passed on with the arrival %d", flags, got)
		}
	}
}
