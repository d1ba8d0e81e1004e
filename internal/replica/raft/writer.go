package raft

import (
	"time"

	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
)

// lazyEvery is how often entries that can wait are written. Each sync disturbs those that requests wait for.
const lazyEvery = 100 * time.Millisecond

// slowestFor is how long a slow write is remembered.
const slowestFor = 10 * time.Second

// A writer gathers what must reach the disk while the previous write is under way.
type writer struct {
	entries   []shardlog.Entry
	responses []*raftpb.Message // to deliver after the next write
	dirty     bool              // the next write is needed at once, even without entries
	awaited   int               // the bytes of the entries that can't wait, less those of the others

	task        host.Task // starts the next write, between two entries and once the loop's other work has added to it
	running     bool
	startedAt   time.Duration
	timerSet    bool
	savedCommit uint64

	latest, slowest, slowestAt time.Duration
}

// queueWrite takes a MsgStorageAppend. A new commit index alone isn't worth a sync: it is saved with the next write.
func (g *Group) queueWrite(m *raftpb.Message) {
	if m.Term != nil && (m.GetTerm() != g.tail.term || m.GetVote() != g.tail.vote) {
		g.tail.term, g.tail.vote, g.writer.dirty = m.GetTerm(), m.GetVote(), true
	}
	entries := m.GetEntries()
	catchesUp := len(entries) > 0 && entries[0].GetIndex() <= m.GetCommit() // it then gets no more until it has answered
	g.queueEntries(entries, catchesUp)
	if w := &g.writer; w.running || w.dirty || len(w.entries) > 0 {
		w.responses = append(w.responses, m.GetResponses()...)
		g.startWriter()
	} else {
		g.deliver(m.GetResponses())
	}
}

func (g *Group) queueEntries(entries []*raftpb.Entry, awaited bool) {
	if len(entries) == 0 {
		return
	}
	g.tail.append(entries)
	w := &g.writer
	for len(w.entries) > 0 && w.entries[len(w.entries)-1].Index >= entries[0].GetIndex() {
		w.entries = w.entries[:len(w.entries)-1]
	}
	for _, e := range entries {
		w.entries = append(w.entries, toDisk(e))
		if size := len(e.GetData()); awaited || e.GetType() != raftpb.EntryNormal || !g.Machine.CanWait(e.GetData()) {
			w.dirty, w.awaited = true, w.awaited+size
		} else {
			w.awaited -= size
		}
	}
}

// Save writes the applied index and the machine's state soon. Machine.Saved follows.
func (g *Group) Save() {
	g.writer.dirty = true
	g.startWriter()
}

// Promise durably moves to a later term.
// If founding isn't nil, it becomes the term's first entry. Restart must follow.
func (g *Group) Promise(term uint64, founding []byte) {
	g.takeReady()
	g.tail.term, g.tail.vote, g.writer.dirty = term, 0, true
	if founding != nil {
		g.queueEntries([]*raftpb.Entry{{Index: new(g.tail.last() + 1), Term: new(term), Data: founding}}, true)
	}
}

// WriteAge returns how long the current write has taken, or zero.
func (g *Group) WriteAge() time.Duration {
	if !g.writer.running {
		return 0
	}
	return g.Host.Now() - g.writer.startedAt
}

// LatestWrite returns how long the last write took, or the current one if that has taken longer.
func (g *Group) LatestWrite() time.Duration { return max(g.writer.latest, g.WriteAge()) }

// SlowestWrite returns about the longest that a write has taken, of those that have ended lately.
func (g *Group) SlowestWrite() time.Duration {
	if g.Host.Now()-g.writer.slowestAt > slowestFor {
		return 0
	}
	return g.writer.slowest
}

func (w *writer) noteEnd(now time.Duration) {
	if w.latest = now - w.startedAt; w.latest >= w.slowest || now-w.slowestAt > slowestFor/2 {
		w.slowest, w.slowestAt = w.latest, now
	}
}

func (g *Group) startWriter() {
	w := &g.writer
	if w.running || g.stopped || !w.dirty && len(w.entries) == 0 {
		return
	}
	now := g.Host.Now()
	if wait := w.startedAt + lazyEvery - now; w.dirty || wait <= 0 {
		w.running, w.startedAt = true, now
		w.task.Wake()
	} else if !w.timerSet {
		w.timerSet = true
		g.Host.After(wait, func() {
			w.timerSet = false
			g.startWriter()
		})
	}
}

// write starts a job for one synced append, if any is needed before the waiting responses may leave.
func (g *Group) write() {
	w := &g.writer
	responses, node := w.responses, g.raft
	w.responses = nil
	if !w.dirty && len(w.entries) == 0 || g.stopped {
		g.endWrite(node, responses)
		return
	}
	entries := w.entries
	state := shardlog.State{RaftID: g.id, Term: g.tail.term, Vote: g.tail.vote, Commit: g.tail.applied}
	first := g.Machine.Checkpoint(&state)
	store := g.Log.Append
	if w.awaited > 0 || g.Machine.ShortOfCPU() {
		store = g.Log.AppendInHaste
	}
	w.entries, w.dirty, w.awaited, w.startedAt = nil, false, 0, g.Host.Now()
	g.Host.Go(host.Urgent, func() {
		var err error
		if first != nil {
			err = first()
		}
		if err == nil {
			err = store(entries, state)
		}
		g.Host.Pace(host.Urgent)
		g.Host.After(0, func() {
			if err != nil {
				g.fail(err)
			} else if !g.stopped {
				w.savedCommit = state.Commit
				w.noteEnd(g.Host.Now())
				g.Machine.Saved(state)
			}
			g.endWrite(node, responses)
		})
	})
}

// endWrite delivers a write's responses, unless they are from before a restart.
func (g *Group) endWrite(node *etcd.RawNode, responses []*raftpb.Message) {
	if !g.stopped && node == g.raft {
		g.deliver(responses)
	}
	g.takeReady()
	w := &g.writer
	if w.running = !g.stopped && (w.dirty || len(w.responses) > 0 && len(w.entries) == 0); w.running {
		w.task.Wake()
	}
	g.startWriter()
}
