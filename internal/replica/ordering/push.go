package ordering

import (
	"bytes"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/transport/wire"
)

const (
	// A write is overdue so long after the leader could have proposed it. A leader fetches what it lacks much sooner.
	overdueAfter       = 600 * time.Millisecond
	urgentOverdueAfter = 20 * time.Millisecond
	pushAgainAfter     = 500 * time.Millisecond
	mostPushBytes      = 256 << 10
)

// A Push is a follower's overdue writes.
type Push struct {
	applied uint64 // the follower's
	urgent  bool
	frames  []byte
}

// Append implements message.Message.
func (m Push) Append(dst []byte) []byte {
	return append(codec.AppendBool(message.Append(dst, message.PushKind, m.applied), m.urgent), m.frames...)
}

// DecodePush reads what follows the message's kind.
func DecodePush(in *codec.Reader) Push { return Push{in.Uvarint(), in.Bool(), bytes.Clone(in.Rest())} }

// pushing is a follower's progress under one leader.
type pushing struct {
	since    time.Duration // when it began to follow that leader
	pushedAt time.Duration // when it last began from its oldest write
	// behind is what the leader had applied when the write at a place was first overdue.
	behind, place uint64
}

func (o *Orderer) overdueAt(w *Write, place uint64) time.Duration {
	patience := overdueAfter
	if place < o.urgentThrough {
		patience = urgentOverdueAfter
	}
	return max(o.readyAt(w, place), o.pushing.since) + patience
}

func (o *Orderer) push() {
	p, q, now, leader := &o.pushing, &o.queue, o.Host.Now(), core.NodeOf(o.leader)
	if due := o.overdueAt(q.oldest(), q.first); now < due {
		if q.first < o.urgentThrough {
			o.wakeBy(due)
		}
		return
	}
	if p.behind == 0 || p.place != q.first {
		p.behind, p.place = o.member.AppliedBy(leader), q.first
	}
	if o.Applied < p.behind { // the entries to come may have them
		return
	}
	if o.handed <= q.first || now-p.pushedAt > pushAgainAfter {
		o.handed, p.pushedAt = q.first, now
	}
	m := Push{applied: o.Applied, urgent: q.first < o.urgentThrough}
	for _, w := range q.from(o.handed) {
		unnamed := w.Definitions > o.Defs.Version // the entries to come may undo its fields
		if len(m.frames) >= mostPushBytes || !w.logged && (unnamed || now < o.overdueAt(w, o.handed)) {
			break
		}
		if o.handed++; !w.logged {
			m.frames = w.Append(m.frames)
		}
	}
	if m.frames != nil {
		o.Send(leader, m)
	}
}

// Receive has a leader propose the writes that a follower won't otherwise see applied.
// held says whether this replica holds a frame, and if it has applied it, in which entry.
// It has forgotten those of the entries up to some index, so a follower that lacks any of these must apply them first.
func (o *Orderer) Receive(m Push, forgotten uint64, held func(wire.FrameID) (index uint64, isHeld bool)) {
	if !o.Raft.Leading() || !o.mayPropose() || m.applied < forgotten {
		return
	}
	var entries [][]byte
	for in := codec.NewReader(m.frames); in.Len() > 0; {
		f := entry.ReadFrame(&in)
		if in.Err() != nil || entry.CountRows(f.Rows) == 0 {
			return
		}
		if index, isHeld := held(f.ID); isHeld && (index == 0 || index > m.applied) {
			continue
		}
		if scrubbed := entry.Scrubbed(o.Erasures, f.Rows); scrubbed != nil {
			f.Rows = scrubbed
		}
		if len(entries) == 0 || len(entries[len(entries)-1]) >= entryBytes {
			entries = append(entries, entry.BeginFrames(o.member.AgreedTime(), 0))
		}
		entries[len(entries)-1] = f.Append(entries[len(entries)-1])
	}
	if entries != nil {
		o.Raft.Propose(entries...)
	}
	if m.urgent {
		o.hurry()
	}
}
