package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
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

// A round is long when its thread is kept from its core, and then takes in all the requests of that time.
func TestWorkersOnTheLoopKeepUpWithLongRounds(t *testing.T) {
	t.Parallel()
	const rounds, framesPerRound = 10, 2000
	r, h := newReplica(t.Fatalf), &directHost{workers: 1, onLoop: true}
	rules, _ := r.rules()
	setting := &inline.Setting{Rules: rules, Horizon: start, Epoch: 1, Memory: 1 << 30}
	pool := inline.NewWorkerPool(h, setting, func(err error) { t.Error(err) })
	for round := range rounds {
		earlier := pool.Unfinished()
		for n := range framesPerRound {
			rows := r.frameOf([]auth{{id: round*framesPerRound + n, device: n, time: start}}).Rows
			pool.Issue(&inline.Command{Setting: setting, Rows: rows, Counts: true, Reading: inline.ScoredValues, AsOf: start})
		}
		own := pool.Unfinished() - earlier
		if h.runRound(); pool.Unfinished() > own {
			t.Errorf("after round %d of %d bytes, %d are unfinished", round, own, pool.Unfinished())
		}
	}
	pool.Stop(setting, nil)
	h.runTasks()
}

// Rows in bulk come many hundreds to a round, for as long as a backfill or an import lasts.
func TestABusyKeysQueueEndsWhileItsRowsKeepComing(t *testing.T) {
	t.Parallel()
	const rounds, rowsPerRound = 30, 1000
	r, h := newReplica(t.Fatalf), &directHost{workers: 1, onLoop: true}
	rules, _ := r.rules()
	setting := &inline.Setting{Rules: rules, Horizon: start, Epoch: 1, Memory: 1 << 30}
	pool := inline.NewWorkerPool(h, setting, func(err error) { t.Error(err) })
	var row event.Row
	must.Get(row.Decode(r.frameOf([]auth{{device: 1, time: start}}).Rows))
	_, key := rules.Key(longSlot, &row.Event)
	wait := &inline.Correction{Keys: map[event.Hash]bool{key: false}}
	pool.Correct(setting, wait, nil)

	var rows []byte
	for round := range rounds {
		copies := make([]auth, rowsPerRound)
		for n := range copies {
			copies[n] = auth{id: round*rowsPerRound + n, device: 1, time: start}
		}
		rows = r.frameOf(copies).Rows
		pool.Issue(&inline.Command{Setting: setting, Rows: rows, Counts: true})
		if h.runRound(); round == 1 {
			pool.Give(wait, new(inline.Corrected))
		}
	}
	if pool.Unfinished() > len(rows) {
		t.Errorf("a key waited for two rounds, and long afterwards it is %d rounds behind", pool.Unfinished()/len(rows))
	}
	pool.Stop(setting, nil)
	h.runTasks()
}

func TestCorrectionsOfABusyKeyLoadTheirFormerMembersTogether(t *testing.T) {
	t.Parallel()
	const rows, slowRead = 1000, time.Second
	sentAt := func(time int64, firstCard int) (copies []auth) {
		for id := range rows {
			copies = append(copies, auth{id: id, device: 1, card: firstCard + id, time: time})
		}
		return copies
	}
	s := newStory(t, withoutOracle)
	s.load(sentAt(start, 1))
	s.recompute()
	s.restart()

	s.process.Delay(host.Urgent, slowRead)
	s.load(sentAt(start-1, 1+rows))
	began := s.sim.Now()
	s.want(s.readDevice(1), longSlot, distinctBit, rows)
	if reads := (s.sim.Now() - began) / slowRead; reads > rows/20 {
		t.Errorf("a request on the key waited for %d reads of the disk, one after another", reads)
	}
}

func TestWorkersGoOnlySoFarAheadOfOneThatIsHeldUp(t *testing.T) {
	t.Parallel()
	const frames, rowsPerFrame = 100, 1000
	r, h := newReplica(t.Fatalf), &directHost{workers: 3}
	rules, _ := r.rules()
	setting := &inline.Setting{Rules: rules, Horizon: start, Epoch: 1, Memory: 1 << 30}
	pool := inline.NewWorkerPool(h, setting, func(err error) { t.Error(err) })
	all := h.tasks
	h.tasks = all[:len(all)-1]
	for frame := range frames {
		copies := make([]auth, rowsPerFrame)
		for n := range copies {
			copies[n] = auth{id: frame*rowsPerFrame + n, device: 1 + n, time: start}
		}
		pool.Issue(&inline.Command{Setting: setting, Rows: r.frameOf(copies).Rows, Counts: true})
		h.runTasks()
	}
	ahead := pool.Hits()
	h.tasks = all
	h.runTasks()
	if ahead == 0 || ahead > pool.Hits()/4 || pool.Unfinished() != 0 {
		t.Errorf("two workers did %d of %d touches without the third, and %d bytes are unfinished", ahead, pool.Hits(), pool.Unfinished())
	}
	pool.Stop(setting, nil)
	h.runTasks()
}
