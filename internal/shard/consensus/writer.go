package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/host"
)

// A writer gathers what must reach the disk while the previous write is under way.
type writer struct {
	entries   []shardlog.Entry
	responses []*raftpb.Message // to deliver after the next write
	dirty     bool              // the next write is needed even without entries

	running     bool
	startedAt   time.Duration
	savedCommit uint64
}

// queueWrite takes a MsgStorageAppend. A new commit index alone isn't worth a sync: it is saved with the next write.
func (g *Group) queueWrite(m *raftpb.Message) {
	if m.Term != nil && (m.GetTerm() != g.tail.term || m.GetVote() != g.tail.vote) {
		g.tail.term, g.tail.vote, g.writer.dirty = m.GetTerm(), m.GetVote(), true
	}
	g.queueEntries(m.GetEntries())
	if w := &g.writer; w.running || w.dirty {
		w.responses = append(w.responses, m.GetResponses()...)
		g.startWriter()
	} else {
		g.deliver(m.GetResponses())
	}
}

func (g *Group) queueEntries(entries []*raftpb.Entry) {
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
	}
	w.dirty = true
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
		g.queueEntries([]*raftpb.Entry{{Index: new(g.tail.last() + 1), Term: new(term), Data: founding}})
	}
}

// WriteAge returns how long the current write has taken, or zero.
func (g *Group) WriteAge() time.Duration {
	if !g.writer.running {
		return 0
	}
	return g.Host.Now() - g.writer.startedAt
}

func (g *Group) startWriter() {
	if w := &g.writer; w.dirty && !w.running && !g.stopped {
		w.running, w.startedAt = true, g.Host.Now()
		g.Host.Go(host.Urgent, g.write)
	}
}

func (g *Group) write() {
	g.Lock.Lock()
	for w := &g.writer; w.running; {
		responses, node := w.responses, g.raft
		w.responses = nil
		if w.dirty && !g.stopped {
			g.writeUnlocked()
		}
		if g.stopped {
			w.running = false
			break
		}
		if node == g.raft {
			g.deliver(responses)
		}
		g.takeReady()
		w.running = w.dirty || len(w.responses) > 0
	}
	g.Lock.Unlock() // not deferred: a simulated process can end while the lock is released
}

// writeUnlocked releases the lock for the length of one synced append.
func (g *Group) writeUnlocked() {
	w := &g.writer
	entries := w.entries
	state := shardlog.State{RaftID: g.id, Term: g.tail.term, Vote: g.tail.vote, Commit: g.tail.applied}
	state.Time, state.Meta = g.Machine.Checkpoint()
	w.entries, w.dirty, w.startedAt = nil, false, g.Host.Now()

	g.Lock.Unlock()
	g.Host.Pace(host.Urgent)
	err := g.Log.Append(entries, state)
	g.Host.Pace(host.Urgent)
	g.Lock.Lock()

	if err != nil {
		g.fail(err)
	} else if !g.stopped {
		w.savedCommit = state.Commit
		g.Machine.Saved(state)
	}
}
