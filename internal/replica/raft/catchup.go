package raft

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
)

const (
	catchUpRetry = 500 * time.Millisecond
	// Besides what the Pacer allows, a message has more than the log has grown since the one before, so a member gains however slow the pace.
	mostCatchUpBytes = 4 << 20
	catchUpStepBytes = 64 << 10
	// One unansweredShare of what a member may have unapplied is sent ahead of its answers.
	unansweredShare = 4
)

// receiptContext marks the heartbeat that follows old entries. Its response says that they have arrived, without
// waiting for the member's disk.
const receiptContext = "receipt"

// echoContext marks the heartbeat that goes ahead of them, and so measures the round trip.
const echoContext = "echo"

var errMessageFull = errors.New("message is full")

// A laggard is a member that needs entries older than the tail. The leader sends it the appends that Raft itself would
// have sent, had it been able to wait for the disk. One is on the network at a time, while the member writes those before it.
type laggard struct {
	heardAt, sentAt time.Duration
	roundTrip       time.Duration // the shortest so far, or zero
	sentFrom        uint64
	unanswered      []sentAppend // each continues the one before
	accepts         bool         // its last answer was no rejection
	nearlyLevel     bool         // its last append had all that the tail lacked
	queued          bool         // for a turn
	reading         int          // jobs
	turn            *turn
	logBytes        int // tail.totalBytes at the last append
}

type sentAppend struct {
	through uint64
	bytes   int
}

func (l *laggard) unansweredBytes() (total int) {
	for _, sent := range l.unanswered {
		total += sent.bytes
	}
	return total
}

func (l *laggard) endTurn() {
	if l != nil && l.turn != nil {
		l.turn.end()
	}
}

// noteEcho may take an earlier turn's for this one's, which only makes the rests longer.
func (l *laggard) noteEcho(now time.Duration) {
	if l != nil && l.turn != nil && l.turn.sent {
		took := now - l.turn.sentAt
		l.roundTrip = min(cmp.Or(l.roundTrip, took), took)
		l.turn.roundTrip = l.roundTrip
	}
}

// noteReceipt reports whether a message was an echo or a receipt, which Raft must not see. A receipt ends a turn.
func (g *Group) noteReceipt(m *raftpb.Message) bool {
	switch l := g.laggards[m.GetFrom()]; {
	case m.GetType() != raftpb.MsgHeartbeatResp:
		return false
	case string(m.GetContext()) == echoContext:
		l.noteEcho(g.Host.Now())
	case string(m.GetContext()) == receiptContext:
		l.endTurn()
	default:
		return false
	}
	return true
}

// skipConflict lowers a rejection's hint past the entries whose terms are too late to match the member's.
// Raft does that only within the tail, and beyond it would go back one entry a message.
func (g *Group) skipConflict(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || !m.GetReject() || m.GetLogTerm() == 0 || g.tail.beforeTerm <= m.GetLogTerm() {
		return
	}
	first, hint := g.Log.First(), min(m.GetRejectHint(), g.tail.before)
	if hint < first {
		return
	}
	possible := sort.Search(int(hint-first+1), func(i int) bool {
		term, known := g.Log.Term(first + uint64(i))
		return known && term > m.GetLogTerm()
	})
	m.RejectHint = new(first + uint64(possible) - 1)
}

// noteResponse queues the next append if a member lags. So one that is silent is sent nothing.
func (g *Group) noteResponse(m *raftpb.Message) {
	member, answersAppend := m.GetFrom(), m.GetType() == raftpb.MsgAppResp
	l := g.laggards[member]
	if mayLag := m.GetType() == raftpb.MsgHeartbeatResp || answersAppend && (l != nil || m.GetReject()); !mayLag {
		return
	}
	next := g.neededFromDisk(member)
	if next == 0 {
		l.endTurn()
		delete(g.laggards, member)
		return
	}
	if l == nil {
		l = &laggard{logBytes: g.tail.totalBytes}
		g.laggards[member] = l
	}
	l.heardAt = g.Host.Now()
	overdue := l.sentAt == 0 || l.heardAt-l.sentAt > catchUpRetry
	if answersAppend || overdue {
		l.accepts = answersAppend && !m.GetReject()
		l.unanswered = slices.DeleteFunc(l.unanswered, func(sent sentAppend) bool { return sent.through < next || !l.accepts })
	}
	switch {
	case g.Machine.Stalled(): // a turn, or a job that gives way, can be seconds away on busy cores
		if overdue || next != l.sentFrom {
			l.accepts, l.unanswered = false, nil
			g.sendOldEntries(member, l, host.Urgent)
		}
	case overdue || answersAppend:
		g.queueTurn(member, l)
	}
}

// queueTurn does nothing while the member has enough to write.
func (g *Group) queueTurn(member uint64, l *laggard) {
	if !l.queued && l.reading == 0 && l.unansweredBytes() < g.maxUnappliedBytes()/unansweredShare {
		l.queued = true
		g.Pacer.take(func(t *turn) { g.Host.After(0, func() { g.startTurn(member, l, t) }) })
	}
}

// keptBytes returns how much of the applied entries the tail keeps. It waits for a member that is nearly level, which would
// otherwise find with each answer that the tail had moved on.
func (g *Group) keptBytes() int {
	for _, l := range g.laggards {
		if l.nearlyLevel && g.Host.Now()-l.sentAt < catchUpRetry {
			return g.maxUnappliedBytes() / unansweredShare
		}
	}
	return min(g.KeepBytes, mostKeptBytes)
}

// neededFromDisk returns the next entry that a leader owes a member if that is older than the tail, and otherwise zero.
func (g *Group) neededFromDisk(member uint64) (next uint64) {
	if g.stopped || !g.Leading() {
		return 0
	}
	g.raft.WithProgress(func(id uint64, _ etcd.ProgressType, progress tracker.Progress) {
		if id == member && progress.Next <= g.tail.before {
			next = progress.Next
		}
	})
	return next
}

func (g *Group) startTurn(member uint64, l *laggard, t *turn) {
	l.queued, l.turn = false, t
	if g.laggards[member] != l || !g.sendOldEntries(member, l, host.Stream) {
		t.end()
	}
}

// sendOldEntries starts a job that sends the next append, unless the member needs none or has fallen silent.
func (g *Group) sendOldEntries(member uint64, l *laggard, priority host.Priority) (started bool) {
	next := g.neededFromDisk(member)
	if next != 0 && len(l.unanswered) > 0 {
		next = l.unanswered[len(l.unanswered)-1].through + 1
	}
	now := g.Host.Now()
	if next == 0 || next > g.tail.before || now-l.heardAt > catchUpRetry {
		return false
	}
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(g.id), To: new(member), Term: new(g.Term())}
	growth := g.guaranteed(g.tail.totalBytes - l.logBytes)
	size := min(g.Pacer.size()+growth, mostCatchUpBytes, g.maxUnappliedBytes())
	l.logBytes, l.sentFrom, l.sentAt = g.tail.totalBytes, next, now
	m.Commit = new(g.tail.before)
	l.reading++
	g.Host.Go(host.Urgent, func() { // a step of the stream may have all its threads for seconds
		err := g.readEntries(m, next, size, growth, priority)
		g.Host.After(0, func() {
			l.reading--
			if l.turn != nil && size > growth { // or else the member may be losing ground, and there is no time to rest
				l.turn.send()
			}
			g.sendRead(l, m, next, err)
		})
	})
	return true
}

// guaranteed returns how much a member is sent, whatever the Pacer allows, after the log has grown by some bytes.
// On busy cores a turn is slow though the network has room, and sending an entry costs a hundredth of serving it.
func (g *Group) guaranteed(grown int) int {
	if g.Host.Busy() {
		return 4 * grown
	}
	return grown * 3 / 2
}

// sendRead sends an append that readEntries has filled.
func (g *Group) sendRead(l *laggard, m *raftpb.Message, next uint64, err error) {
	from := m.GetIndex() + 1
	switch {
	case g.stopped || from < g.Log.First(): // the entries expired meanwhile
	case err != nil && !errors.Is(err, errMessageFull) && m.Entries == nil: // or else those before the damage go first
		l.endTurn()
		g.Machine.ReadFailed(err)
	case g.id == m.GetFrom() && g.Leading() && g.Term() == m.GetTerm():
		if from > next {
			g.Machine.SendRebase(m.GetTo(), m.GetIndex(), m.GetLogTerm())
		}
		beat := func(context string) {
			g.send(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term, Context: []byte(context)})
		}
		beat(echoContext)
		g.send(m)
		through := m.GetIndex() + uint64(len(m.GetEntries()))
		l.unanswered, l.nearlyLevel = append(l.unanswered, sentAppend{through, dataBytes(m)}), through >= m.GetCommit()
		beat(receiptContext)
		if l.accepts {
			g.queueTurn(m.GetTo(), l)
		}
	}
}

// readEntries fills an append with about size bytes of the entries from next up to its commit index. It blocks.
// It gives way only after the bytes that make up for the log's growth, since on full cores each time costs milliseconds.
func (g *Group) readEntries(m *raftpb.Message, next uint64, size, growth int, priority host.Priority) error {
	previous := max(next, g.Log.First()) - 1
	previousTerm, _ := g.Log.Term(previous)
	m.Index, m.LogTerm = new(previous), new(previousTerm)
	if m.GetIndex() >= m.GetCommit() {
		return nil
	}
	read := 0
	return g.Log.Scan(m.GetIndex()+1, m.GetCommit(), func(e shardlog.Entry) error {
		m.Entries = append(m.Entries, fromDisk(e))
		before := read
		read += len(e.Data)
		if read >= size {
			return errMessageFull
		}
		if read > growth && read/catchUpStepBytes != before/catchUpStepBytes {
			g.Host.Pace(priority)
		}
		return nil
	})
}
