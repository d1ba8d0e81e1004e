package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// A giver keeps what it gave away until that expires. So a key that comes back meets its former rows, ids and resident record.
func TestAKeyThatComesBackHasAllThatHappenedMeanwhile(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile func(*resharding)
		want      int64
	}{
		"another event": {(*resharding).store, 2},
		"an earlier copy, with its outcome": {func(r *resharding) {
			again := &request{group: r.group, attempt: r.group.attempts[0], declined: true}
			again.Write = true
			b, head := r.traffic.describe(again, again.attempt.time-feature.Minute)
			r.traffic.call(r.caller(), again, b, head)
		}, 1},
		"an erasure": {func(r *resharding) {
			r.store()
			r.Run(2 * time.Second)
			r.group.closed = true
			r.operator.eraseCards(r.group)
			r.Run(2 * time.Second)
			r.operator.awaitErasures()
		}, 0},
		"a backfill": {func(r *resharding) {
			r.store()
			r.operator.applyFeatures(r.operator.edited(func(f *feature.Feature) { f.Bucket /= 2 }))
			r.Run(time.Second)
			r.finish()
		}, 2},
		"expiry": {func(r *resharding) { r.saboteur.leap(3 * 26 * time.Hour) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := beginResharding(t, 1, 2, false)
			r.finish()
			c.meanwhile(r)
			r.operator.fixShards(1)
			r.Run(time.Second)
			r.finish()
			if got := r.readCard(r.caller()); got.Status != answer.OK || got.Value != c.want || r.newestMap().Shard(r.giver) == nil {
				t.Errorf("the card reads %+v", got)
			}
		})
	}
}

func (r *resharding) rowsOf(id cluster.ShardID) (rows int) {
	must.Succeed(r.t, withView(r.holders(id)[0].node.Replica(id), func(v inspect.View) error {
		return v.Rows(func(*event.Row) error { rows++; return nil })
	}))
	return rows
}

// The witness has fewer slots than there are ids.
func TestAShardServesInTheWitnessSlotOfOneThatHasRetired(t *testing.T) {
	t.Parallel()
	r := &resharding{world: calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 2, Reshards: true}), t: t, release: func() {}}
	r.gentle = false
	r.traffic.sendTraffic(r.Now() + 5*time.Second)
	r.Run(5 * time.Second)
	r.operator.fixShards(1)
	r.Run(time.Second)
	r.finish()
	r.Run(5 * time.Second)
	r.mustChangeMap(r.machines[0], func(next *cluster.Map) { next.LastShard, next.FixedShards = cluster.MaxShards-1, 2 })
	r.finish()
	if shards := r.newestMap().Shards; !slices.ContainsFunc(shards, func(s cluster.Shard) bool { return s.ID == cluster.MaxShards }) {
		t.Errorf("the shards are %v", shards)
	}
}
