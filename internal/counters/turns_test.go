package counters_test

import (
	"testing"

	"example.com/velocity/internal/counters/inline"
)

func TestOtherKeysGoOnWhileABusyKeyCatchesUp(t *testing.T) {
	t.Parallel()
	const rows = 10_000
	sentAt := func(time int64) (copies []auth) {
		for id := range rows {
			copies = append(copies, auth{id: id, device: 1, time: time, amount: 1})
		}
		return copies
	}
	s := newStory(t, withoutOracle)
	s.load(sentAt(start))
	s.recompute()
	s.restart() // so that the corrections wait for their ids' older copies, and for their keys

	busy := s.count(s.frameOf(sentAt(start-1)), inline.ScoredValues, s.now)
	s.await("the busy key's first values", func() bool { return len(busy.command.Values) > 0 })
	s.want(s.score(auth{id: rows, device: 2, time: start}), longSlot, countBit, 1)
	if busy.command.Complete() {
		t.Error("an event on another key waited for all the busy key's rows")
	}
	s.answer(busy)
	s.want(s.readDevice(1), longSlot, countBit, rows)
}
