package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A wideLoad has so many bytes that a leader's limit on unapplied entries holds half a second of it.
type wideLoad struct {
	*world
	caller       *caller
	sent, failed int
}

const wideBytes, wideEvery = 8 << 10, 4 * time.Millisecond

func newWideLoad(t *testing.T, options Options) *wideLoad {
	t.Helper()
	options.Memory, options.LogTail, options.LogFile, options.Segment, options.RecomputeEvery = 1<<30, 1, 4<<20, 64<<20, time.Hour
	options.Unlogged = cmp.Or(options.Unlogged, int(2*time.Second/wideEvery*wideBytes))
	w := calmWorldOf(t, options)
	w.gentle = false
	l := &wideLoad{world: w, caller: newCaller(w)}
	l.caller.beside = 0
	return l
}

// run counts the calls that aren't stored and ok.
func (l *wideLoad) run(length time.Duration) {
	for end := l.Now() + length; l.Now() < end; l.Run(wideEvery) {
		l.sent++
		b := new(event.Builder)
		for field := range uint8(keyFields) {
			b.SetIdentifier(field, l.hash("wide", field, l.sent))
		}
		b.SetInteger(amountField, 1)
		b.SetLabel(outcomeField, strings.Repeat("x", wideBytes))
		call := &coordinator.Call{Map: l.caller.layout, Write: true, Groups: 1, Timeout: time.Second}
		call.Event = b.Append(nil, l.hasher, event.Head{ID: fmt.Sprint("wide", l.sent), Time: l.Wall(), Version: call.Map.Features.Version})
		call.Done = func() {
			if call.Outcome != answer.Stored || call.Values.At(spend).Status != answer.OK {
				l.failed++
			}
		}
		l.caller.coordinator.Submit(call)
	}
}

func (w *world) firstLeader() *machine {
	return w.machines[w.machines[w.layout.Shards[0].Seats[0]-1].node.Replica(0).Leader()-1]
}

// slowJobs is a starved node as its log feels it: each write waits for a core, though not for so long that the disk counts as hung.
func slowJobs(m *machine) (mend func()) {
	m.host.Delay(host.Urgent, 450*time.Millisecond)
	return func() { m.host.Delay(host.Urgent, 0) }
}

func lateSends(m *machine) (mend func()) {
	for _, kind := range []byte{raftMessage, beatMessage, pushMessage, noticeMessage, queryMessage, fetchMessage, fetchedMessage} {
		m.w.network.hinderKind(hindrance{from: m, kind: kind, delay: 500 * time.Millisecond})
	}
	return func() { m.w.network.hindered = nil }
}

func TestASlowReplicaCostsNoAnswerWhetherItLeadsOrFollows(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]fault{"slow jobs": slowJobs, "late sends": lateSends} {
		for _, options := range []Options{{Seed: 1, Seats: 3, Nodes: 3, Shards: 1}, {Seed: 2, Seats: 5, Nodes: 18, Shards: 1}} {
			t.Run(fmt.Sprint(name, "/", options.Nodes), func(t *testing.T) {
				t.Parallel()
				l := newWideLoad(t, options)
				l.run(time.Second)
				m := l.firstLeader()
				defer slow(m)()
				if l.run(6 * time.Second); l.failed > 0 || l.firstLeader() == m {
					t.Errorf("%d calls of %d failed. n%d is slow, and n%d leads", l.failed, l.sent, m.id, l.firstLeader().id)
				}
			})
		}
	}
}

func TestALateLogTakesNoRestUntilItHasGainedOnTheWrites(t *testing.T) {
	t.Parallel()
	l := newWideLoad(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Unlogged: 1 << 30})
	release := l.network.hinderKind(hindrance{kind: raftMessage})
	l.run(2500 * time.Millisecond)
	release()
	l.run(300 * time.Millisecond)
	for _, m := range l.machines {
		if behind := time.Duration(m.status().PendingRows) * wideEvery; behind > 600*time.Millisecond {
			t.Errorf("the log of n%d is %v behind", m.id, behind)
		}
	}
}

func TestNodesAreReadyAfterAPauseThoughTheirLogStaysLate(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	for _, m := range w.machines {
		m.host.Delay(host.Urgent, 450*time.Millisecond)
		defer m.host.Delay(host.Urgent, 0)
	}
	defer w.network.hinderKind(hindrance{kind: raftMessage, delay: 200 * time.Millisecond})()
	end := w.Now() + 16*time.Second
	w.traffic.sendTraffic(end)
	w.Run(3 * time.Second)
	for _, m := range w.machines {
		w.After(2*time.Second, pause(m))
	}
	w.Run(3 * time.Second)
	if !w.RunUntil(func() bool { return w.everyMachine(func(m *machine) bool { return m.node.Ready() }) }, 10*time.Second) {
		t.Errorf("the first node waits for %q", w.machines[0].status().WaitingFor)
	}
	w.Run(end - w.Now())
}
