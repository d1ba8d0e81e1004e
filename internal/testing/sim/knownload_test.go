package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugARetiringShardCopiesWhatItsTakerHas(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Reshards: true})
	events, _ := w.plainEvents(200)
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { imported = err == nil })
	w.mustAwait("the import", func() bool { return imported })
	for _, shards := range []int{2, 1} {
		w.operator.fixShards(shards)
		w.mustAwait("the start", func() bool { return w.newestMap().Features.Resharding() })
		w.mustAwait("the end", w.resharded)
	}
	rows := 0
	must.Succeed(t, withView(w.someReplica(0), func(v inspect.View) error {
		return v.Rows(func(*event.Row) error { rows++; return nil })
	}))
	var broken error
	if rows > len(events) {
		broken = fmt.Errorf("the shard that had all %d events has logged %d rows", len(events), rows)
	}
	knownbug.Shows(t, "a retirement copies events that the taker has", broken, `has logged \d+ rows`)
}

func TestKnownBugALongListFlagsOtherKeysOnAReplicaThatSearchesSlowly(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	other, head := x.payment(x.bystander, 64)
	other.SetIdentifier(1, x.hash("another device"))
	x.traffic.exchange(other, head)
	for _, m := range x.machines {
		if m.node.Replica(0).Leader() != m.id {
			m.host.Hold(host.Batch)
			defer m.host.Release(host.Batch)
		}
	}
	var broken error
	for list := x.strangers(manyTombstones); broken == nil && x.Now() < time.Minute; x.Run(100 * time.Millisecond) {
		x.eraseABatchOf(list)
		if got := x.traffic.exchange(other, event.Head{})[featuresPerKey+members]; got.Status != answer.OK {
			broken = fmt.Errorf("the members of a device that isn't concerned are %+v", got)
		}
	}
	if x.Run(time.Second); x.someReplica(0).Erasures().Logged == 0 {
		t.Fatal("no tombstone was logged")
	}
	knownbug.Shows(t, "a leader logs a long list before a far slower peer has searched for it", broken, "Status:unavailable .*Reason:erasing")
}
