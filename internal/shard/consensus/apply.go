package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/host"
)

// An election leaves many shards a backlog at the same moment. Requests go first while that is worked off: a pump keeps
// its core for pumpTurn, and nobody has to help until the backlog has lasted for backlogGrace.
const (
	pumpTurn     = 500 * time.Microsecond
	backlogGrace = 120 * time.Millisecond
)

// Resume makes the group act on whatever is due, such as an entry that the machine turned down before.
func (g *Group) Resume() {
	if !g.pumping && !g.stopped && (len(g.applyQueue) > 0 || g.raft.HasReady()) {
		g.pumping = true
		g.Host.Go(host.Urgent, g.pump)
	}
}

// pump applies one entry for each hold of the lock, so that requests get their turn in between.
func (g *Group) pump() {
	g.Lock.Lock()
	for turnEnds := g.Host.Now() + pumpTurn; g.pumping; {
		if g.Host.Now() > turnEnds {
			g.Lock.Unlock()
			g.Host.Pace(host.Stream)
			g.Lock.Lock()
			turnEnds = g.Host.Now() + pumpTurn
		}
		g.takeReady()
		if entry, waiting := g.nextEntry(); waiting && !g.stopped {
			g.Machine.Prepare(entry)
		}
		g.pumping = !g.stopped && (g.applyNext() || g.raft.HasReady())
	}
	g.Lock.Unlock() // not deferred: a simulated process can end while the lock is released
}

// nextStored returns the next entry of the oldest batch, or nil.
func (g *Group) nextStored() *raftpb.Entry {
	if len(g.applyQueue) == 0 {
		return nil
	}
	entries := g.applyQueue[0].GetEntries()
	if next := g.tail.applied + 1 - entries[0].GetIndex(); next < uint64(len(entries)) {
		return entries[next]
	}
	return nil
}

func (g *Group) nextEntry() (_ Entry, waiting bool) {
	stored := g.nextStored()
	if stored == nil {
		return Entry{}, false
	}
	entry, err := DecodeEntry(toDisk(stored))
	return entry, err == nil
}

// Help applies up to n entries that are waiting, in the caller's time, if the pump can't keep up.
func (g *Group) Help(n int) {
	if g.Host.Now()-g.backlogSince < backlogGrace {
		return
	}
	for n > 0 && !g.stopped && g.applyNext() {
		n--
	}
}

// applyNext reports whether it made progress.
func (g *Group) applyNext() bool {
	if len(g.applyQueue) == 0 {
		return false
	}
	stored := g.nextStored()
	if stored == nil {
		batch := g.applyQueue[0]
		g.applyQueue[0], g.applyQueue = nil, g.applyQueue[1:]
		g.deliver(batch.GetResponses())
		g.tail.trim(min(g.KeepBytes, mostKeptBytes), g.writer.savedCommit) // only now does Raft know that it won't read them again
		if m := g.deferred; m != nil {
			g.deferred = nil
			g.Step(Message{m})
		}
		return true
	}
	entry, err := DecodeEntry(toDisk(stored))
	if err != nil {
		g.fail(err)
		return false
	}
	// The machine may restart or save the group as it applies the entry, and both must see the entry as applied.
	g.tail.markApplied(stored, 1)
	if !g.Machine.Apply(entry) {
		g.tail.markApplied(stored, -1)
		return false
	}
	return true
}

// deliver passes on the messages that waited for a write or an apply.
func (g *Group) deliver(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == g.id {
			_ = g.raft.Step(m) // a replica that was removed meanwhile ignores its own acknowledgements
		} else {
			g.send(m)
		}
	}
}
