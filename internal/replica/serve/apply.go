package serve

import (
	"math"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/ordering"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/transport/wire"
)

// CanApply reports false while the counters have no room for what an entry would add to them.
func (p *Path) CanApply(e raft.Entry) bool {
	switch {
	case !p.HasCounters() || e.Index <= p.Applied || e.Change != nil:
		return true
	case entry.KindOf(e) == entry.Tombstones && e.Index > p.StateIndex:
		return p.Counters.CanLevel()
	case p.Counters.TakesBulk():
		return true
	}
	_, err := entry.EachFrame(e.Data, func(logged *entry.Frame) error {
		if f := p.tracker.Find(logged.ID); f == nil || f.Data != nil && f.Data.batch == nil {
			return entry.ErrEnough
		}
		return nil
	})
	return err == nil
}

// Apply counts an entry's frames, unless the counters have them, and ends their time as unlogged.
// If only some shards may lack its rows, it names them. Advance must follow once the core has the entry as applied.
func (p *Path) Apply(e raft.Entry) (summary entry.Summary, lacking []cluster.ShardID, err error) {
	if e.Change != nil || !p.HasCounters() {
		return summary, nil, nil
	}
	if p.IsRunning() && len(e.Data) > 0 && e.Data[0] != entry.Frames {
		p.owe(e.Index)
	}
	unconfirmed := false
	summary.Needless = entry.KindOf(e) == entry.Frames
	summary.Time, err = entry.EachFrame(e.Data, func(logged *entry.Frame) error {
		if logged.Owes(p.config.Replica.Fence()) {
			more := p.lacking(logged)
			summary.Forward, lacking, unconfirmed = true, append(lacking, more...), unconfirmed || more == nil
		}
		summary.Erased = summary.Erased || entry.Scrubbed(p.Erasures, logged.Rows) != nil
		kept, err := p.applyFrame(logged, e.Index)
		summary.Needless = summary.Needless && !kept
		return err
	})
	if unconfirmed {
		lacking = nil
	}
	return summary, lacking, err
}

// lacking returns the shards that a frame's confirmation has named, or nil if any may lack its events.
func (p *Path) lacking(logged *entry.Frame) []cluster.ShardID {
	if f := p.tracker.Find(logged.ID); f != nil && f.Data != nil && p.Defs != nil && logged.Definitions == p.Defs.Version {
		return f.Data.Lacking
	}
	return nil
}

// applyFrame reports whether the counters keep the entry's own rows.
func (p *Path) applyFrame(logged *entry.Frame, index uint64) (kept bool, _ error) {
	f, now := p.tracker.Find(logged.ID), p.Host.Now()
	var batch *counters.Batch
	swept := false // the entry comes from a log that has lost identifiers to a tombstone which is yet to be applied here
	switch {
	case f != nil && f.Index != 0: // it was logged twice
		return false, nil
	case f != nil && f.Data != nil:
		swept = len(logged.Rows) < len(f.Data.Rows)
		p.orderer.Logged(&f.Data.Write, index)
		p.tracker.Logged(f, index, now)
		batch, f.Data, p.lastApplied = f.Data.batch, nil, max(p.lastApplied, index)
	case logged.ID != wire.FrameID{} && p.IsRunning():
		f = p.tracker.HoldLogged(logged.ID, index, now)
	}
	switch {
	case batch != nil && swept:
		p.Counters.LoggedWithout(batch, index, logged.Rows)
		kept = true
	case batch != nil:
		p.Counters.Logged(batch, index)
	case index <= p.Applied:
	case entry.CountRows(logged.Rows) == 0:
		return false, codec.ErrMalformed
	default:
		p.Counters.CountBulk(index, logged.Rows, logged.ID == wire.FrameID{})
		kept = true
	}
	if f != nil && f.Waiter != nil {
		f.Waiter()
	}
	return kept, nil
}

// Advance must be called after an entry has been applied. It wakes whatever waited for that.
func (p *Path) Advance() {
	p.orderer.Advance()
	p.task.Wake()
}

// ReceivePush takes a follower's overdue writes.
func (p *Path) ReceivePush(m ordering.Push) {
	p.orderer.Receive(m, p.tracker.Forgotten(), func(id wire.FrameID) (index uint64, isHeld bool) {
		if f := p.tracker.Find(id); f != nil {
			return f.Index, true
		}
		return 0, false
	})
}

// Restore holds a write from the write-ahead log again. No entry up to after has it. It must precede the replica's start.
func (p *Path) Restore(f entry.Frame, after uint64) {
	if p.tracker.Find(f.ID) == nil {
		p.add(&held{Write: ordering.Write{Frame: f, Count: entry.CountRows(f.Rows), Arrived: p.Host.Now(), After: after}})
		p.replayFrom = min(p.replayFrom, after+1)
	}
}

// ReplayFrom returns the first entry that may have a restored write.
func (p *Path) ReplayFrom() uint64 { return p.replayFrom }

// Joined says that the saved log has been replayed, so the restored writes that it didn't have can be counted.
func (p *Path) Joined() {
	p.replayFrom = entry.NoIndex
	p.CountUnlogged()
}

// CountUnlogged counts the writes from before the files were opened, each once the log has reached its definitions.
// It must follow each change of those. Until it has counted them all, the replica only stores.
func (p *Path) CountUnlogged() {
	if p.IsRunning() && p.HasCounters() && p.Defs != nil && !p.uncounted { // or else reviewStoring will
		p.uncounted = !p.countUnlogged(math.MaxInt)
	}
}

// countUnlogged stops after so many bytes, and reports whether it has counted all.
func (p *Path) countUnlogged(bytes int) (all bool) {
	all = true
	for w := range p.orderer.Writes() {
		switch h := p.tracker.Find(w.ID).Data; {
		case h.batch != nil:
		case w.Definitions > p.Defs.Version:
			all = false
		case bytes <= 0:
			return false
		default:
			bytes -= len(w.Rows)
			h.batch = new(counters.Batch)
			h.batch.Rows = w.Rows
			p.Counters.Count(h.batch, counters.Query{})
		}
	}
	return all
}

// Closed says that the replica's files have been closed. The path drops its answers and streams, and keeps only the unlogged
// writes.
func (p *Path) Closed() {
	p.answers.drop()
	p.tracker.Reset()
	for w := range p.orderer.Writes() {
		p.tracker.Find(w.ID).Data.batch = nil
	}
	p.Vouched, p.vouching, p.uncounted = entry.NoIndex, vouching{}, false
}

// LogLost says that the entries which were applied are gone.
func (p *Path) LogLost() {
	p.lastApplied = 0
	p.orderer.LogLost()
}

// ForgetWrites drops the unlogged writes, up to the last that has one of the ids. It reports whether any had one. The files
// must be closed.
func (p *Path) ForgetWrites(ids []wire.FrameID) (found bool) {
	if found = p.orderer.DropThrough(ids); found {
		p.tracker.Reset()
	}
	return found
}
