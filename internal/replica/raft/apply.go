package raft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/platform/host"
)

// leastTurn is what each replica has of a round, however short that is.
const leastTurn = 25 * time.Microsecond

// ApplyUntil says how long entries are applied before the loop's other work has a turn.
func ApplyUntil(h host.Loop) time.Duration { return max(h.Now()+leastTurn, h.TurnEnds()) }

// Resume makes the group act on whatever is due, such as an entry that the machine turned down before.
func (g *Group) Resume() {
	if !g.applying && !g.stopped && (len(g.applyQueue) > 0 || g.raft.HasReady()) {
		g.applying = true
		g.applier.Wake()
	}
}

func (g *Group) applyForATurn() {
	for turnEnds := ApplyUntil(g.Host); g.applying; {
		if g.Host.Now() > turnEnds {
			g.applier.Wake()
			return
		}
		g.takeReady()
		g.applying = !g.stopped && (g.applyNext() || g.raft.HasReady())
	}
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
		g.trim() // only now does Raft know that it won't read them again
		deferred := g.deferred
		g.deferred, g.deferredBytes = nil, 0
		for _, m := range deferred {
			g.Step(Message{decoded: m})
		}
		return true
	}
	if g.spreader.rests(g.Host.Now()) && g.hasRoomToWait() {
		return false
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
	if rest := g.spreader.applied(stored, g.Host.Now()); rest > 0 {
		g.Host.After(rest, g.Resume)
	}
	return true
}

// hasRoomToWait reports that entries which wait won't keep further ones out.
func (g *Group) hasRoomToWait() bool { return g.tail.unappliedBytes < g.maxUnappliedBytes()/4 }

func (g *Group) trim() {
	g.tail.trim(g.keptBytes(), g.writer.savedCommit)
	g.recycler.recycle(g.tail.before)
}

// Forget drops some applied entries from memory, so that a member which needs them gets them as the log now has them.
// It reports whether they are gone, and is called again until then.
func (g *Group) Forget(through uint64) bool {
	g.tail.unwanted = min(through, g.tail.applied)
	if g.writer.savedCommit < g.tail.unwanted {
		g.Save()
	}
	if len(g.applyQueue) == 0 {
		g.trim()
	}
	return g.tail.before >= through
}

// deliver passes on the messages that waited for a write or an apply.
func (g *Group) deliver(responses []*raftpb.Message) {
	for _, m := range joinAcknowledgements(responses) {
		if m.GetTo() == g.id {
			_ = g.raft.Step(m) // a replica that was removed meanwhile ignores its own acknowledgements
		} else {
			g.send(m)
		}
	}
}
