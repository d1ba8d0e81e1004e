package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
)

// outcomesOfSlowCalls has each call take about a round: of loops that seldom get a core, or else of slow disks.
func outcomesOfSlowCalls(t *testing.T, starved, logIsLate bool) map[answer.Outcome]int {
	const rounds, callsInRound, round = 50, 40, 40 * time.Millisecond
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 64 << 20})
	w.gentle = false
	if logIsLate {
		defer w.network.hinderKind(hindrance{kind: raftMessage, delay: 500 * time.Millisecond})()
	}
	outcomes := map[answer.Outcome]int{}
	for n := range rounds * callsInRound {
		for _, m := range w.machines {
			switch {
			case !starved:
				m.host.Delay(host.Urgent, round)
			case n%callsInRound == 0 || n == rounds*callsInRound-1:
				m.host.Resume()
			default:
				m.host.Pause()
			}
		}
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
		w.Run(round / callsInRound)
	}
	w.Run(2 * time.Second)
	return outcomes
}

func TestCallersHoldWritesBackOnceStarvedLoopsLeaveTheLogBehind(t *testing.T) {
	t.Parallel()
	if got := outcomesOfSlowCalls(t, true, true); got[answer.Refused] == 0 || got[answer.Unknown] > 0 {
		t.Errorf("with a late log on starved cores, the outcomes were %v", got)
	}
	for _, starved := range []bool{false, true} {
		if got := outcomesOfSlowCalls(t, starved, !starved); len(got) != 1 || got[answer.Stored] == 0 {
			t.Errorf("starved: %v; the log is late: %v; the outcomes were %v", starved, !starved, got)
		}
	}
}

// logGrowth returns the bytes that some writes add to a log, if each loop gets a core only once in a round.
func logGrowth(t *testing.T, round time.Duration) int64 {
	const calls, callEvery = 4000, 500 * time.Microsecond
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 256 << 20, LogFile: 4 << 20, RecomputeEvery: time.Hour})
	w.gentle = false
	before := w.machines[0].status().LogBytes
	for n := range calls {
		for _, m := range w.machines {
			if time.Duration(n)*callEvery%round == 0 || n == calls-1 {
				m.host.Resume()
			} else {
				m.host.Pause()
			}
		}
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) {
			if c.Outcome != answer.Stored {
				t.Errorf("a call was %v", c.Outcome)
			}
		})
		w.Run(callEvery)
	}
	w.Run(time.Second)
	return w.machines[0].status().LogBytes - before
}

// Starved loops log fewer, fuller frames. So their log is the larger only if it is written in haste.
func TestAReplicaThatIsShortOfCPUSpendsNoneOnColumns(t *testing.T) {
	t.Parallel()
	if calm, starved := logGrowth(t, 500*time.Microsecond), logGrowth(t, 40*time.Millisecond); starved < calm {
		t.Errorf("the log grew by %d bytes with time to spare, and by %d without", calm, starved)
	}
}
