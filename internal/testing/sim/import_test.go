package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/storage/simfs"
)

// The end of a scenario checks that each event counts on all its keys or on none.
func TestAnImportWhoseNodeDiesAtAnyMomentLeavesEventsWhole(t *testing.T) {
	w := calmWorld(t, 4, 4)
	w.gentle = false
	for lived := time.Duration(0); lived < 4*time.Millisecond; lived += 100 * time.Microsecond {
		importer := pick(w, w.machines...)
		w.traffic.importEvents(importer)
		w.Run(lived)
		importer.kill()
		if !w.awaitHealth("after an import's node died") {
			return
		}
	}
}

// The leaders never hear that the importing node has delivered the rows, so they do that again.
func TestAShardLogsNoDeliveryOfAnImportedRowThatItHas(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 3, Memory: 16 << 20})
	mend := w.network.hinderKind(hindrance{kind: message.DeliveredKind})
	events, rows := w.plainEvents(300)
	for n := range 100 { // these are too old for every key, so the import gives them a row at home alone
		b := new(event.Builder)
		for field := range uint8(keyFields) {
			b.SetIdentifier(field, w.traffic.hash("old", field, n))
		}
		head := event.Head{ID: fmt.Sprint("old", n), Time: w.Wall() - 3*feature.Day, Version: w.layout.Features.Version}
		events, rows = append(events, b.Append(nil, w.traffic.hasher, head)), rows+1
	}
	var outcome []error
	importer := w.machines[0]
	importer.host.After(0, func() { importer.node.StartImport(events, func(err error) { outcome = append(outcome, err) }) })
	if w.Run(20 * time.Second); len(outcome) != 1 || outcome[0] != nil {
		t.Fatalf("the import ended with %v", outcome)
	}
	if mend(); w.loggedRows(t) != rows {
		t.Errorf("%d rows were logged for %d", w.loggedRows(t), rows)
	}
}

// importFromElsewhere imports the stage's event, which has its home on another shard than the first, and one key on that.
func (s *stage) importFromElsewhere() {
	for s.event == nil || s.shardOf(s.event, 0) == 0 || s.shardOf(s.event, 1) != 0 {
		s.ledger.addGroup()
		s.event = s.newAttempt()
		b, head := s.traffic.describe(s.event, s.event.attempt.time)
		s.traffic.setKeys(s.event, b)
		head.Version = s.layout.Features.Version
		s.event.Event = b.Append(nil, s.hasher, head)
	}
	s.event.sent(s.event.attempt.time)
	s.traffic.startImport(s.leader, []*request{s.event}, [][]byte{s.event.Event})
}

// importUnapplied has the followers append that event, and cuts them off before they can apply it. It gives the import time to end.
func (s *stage) importUnapplied() {
	for _, m := range s.followers {
		s.network.hinderKind(hindrance{from: m, to: s.leader, kind: raftMessage, delay: 600 * time.Millisecond})
	}
	s.importFromElsewhere()
	s.Run(550 * time.Millisecond)
	for _, m := range s.followers {
		s.network.hinderKind(hindrance{to: m, kind: raftMessage})
		cutLinks(m, "is cut from the leader", true, true, []*machine{s.leader})
	}
	s.RunUntil(func() bool { return s.leader.imports == 0 }, time.Second)
}

// The followers have yet to apply the entry that moves one's seat, too, so they still answer.
func TestRuleAHolderThatHasNotDrainedAcknowledgesNoImport(t *testing.T) {
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 2})
	letMove := s.network.hinderKind(hindrance{to: s.spare, kind: raftMessage})
	s.moveToSpare(s.followers[0])
	s.Run(time.Second)
	letMove()
	cutLinks(s.spare, "is cut from the followers", true, true, s.followers)
	s.importUnapplied()
	s.readUnawareFrom(s.followers...)
}

// The former leader has slept through an accepted risk and the move of its seat. Its beats say that it has saved a long log.
func TestRuleAnotherHistoryAcknowledgesNoImport(t *testing.T) {
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 2})
	s.network.hindered = nil
	for _, m := range s.followers {
		m.backups = []*simfs.FS{m.disk.Clone()}
	}
	zombie := s.leader
	for range 40 {
		s.logNothing(zombie)
	}
	mend, wake := isolate(zombie), pause(zombie)
	for _, m := range s.followers {
		m.rollBack()
		cutPower(m)()
	}
	s.operator.accept(s.followers[0])
	s.operator.acceptLoss()
	s.layout = s.newestMap() // callers with an earlier one are refused
	s.moveToSpare(zombie)
	s.awaitServing(t, s.spare)
	s.Run(time.Second)
	s.leader = s.machines[s.spare.status().Leader-1]
	s.followers = slices.DeleteFunc(append(s.followers, s.spare), func(m *machine) bool { return m == s.leader })
	mend()
	s.network.hinderKind(hindrance{to: zombie, kind: beatMessage})
	s.network.hinderKind(hindrance{to: zombie, kind: otherItem}) // a new map would have it delete its replica
	wake()
	s.importUnapplied()
	s.readUnawareFrom(s.followers...)
}
