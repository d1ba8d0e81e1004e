package legacy

import (
	"bytes"
	"time"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
)

const (
	pushPatience       = 2 * orderEvery
	urgentPushPatience = 20 * time.Millisecond
	maxPushBytes       = 256 << 10
)

// A Push is a follower's overdue rows.
type Push struct {
	applied uint64 // the follower's
	urgent  bool
	rows    []byte
}

// Append implements message.Message.
func (m Push) Append(dst []byte) []byte {
	return append(codec.AppendBool(message.Append(dst, message.PushKind, m.applied), m.urgent), m.rows...)
}

// DecodePush reads what follows the message's kind.
func DecodePush(r *codec.Reader) Push {
	return Push{applied: r.Uvarint(), urgent: r.Bool(), rows: bytes.Clone(r.Rest())}
}

func (r *Path) push() {
	o, now, waits := &r.ordering, r.Host.Now(), r.patience()
	if r.Applied < r.member.AppliedBy(core.NodeOf(o.leader)) {
		return // what is pending here may be in the entries to come
	}
	if o.handed > r.pending.head && now-o.handedAt > waits.pushAgain {
		o.handed = 0
	}
	seat, _ := r.member.Seat()
	if seats := r.Placement().Seats; seats[(seat+len(seats)-1)%len(seats)] == core.NodeOf(o.leader) {
		waits.stagger = 0 // the seat after the leader's goes first
	}
	m := Push{applied: r.Applied}
	position := max(o.handed, r.pending.head)
	if position == r.pending.head {
		o.handedAt = now
	}
	for ; position < r.pending.end && len(m.rows) < maxPushBytes; position++ {
		row, urgent := r.pending.at(position), position < o.urgentThrough
		if row.appliedAt == 0 && !r.missed(row, urgent, &waits, now) {
			break
		}
		m.urgent = m.urgent || urgent
		m.rows, _ = r.appendRow(m.rows, row)
	}
	o.handed = position
	if len(m.rows) > 0 {
		r.Send(core.NodeOf(o.leader), m)
	}
	r.scheduleOrder(now)
}

// missed reports that the log has gone past a row, or stands still without it. A log that is only behind does neither.
func (r *Path) missed(row *pendingRow, urgent bool, waits *patience, now time.Duration) bool {
	patience := waits.pushConfirmed + waits.stagger
	if urgent {
		patience = urgentPushPatience
	} else if !row.receipt.confirmed() {
		patience = waits.pushUnconfirmed + waits.stagger
	}
	return r.pending.appliedArrival-row.arrived > patience || now-max(row.arrived, r.ordering.movedAt) >= patience
}

// Receive proposes the rows that the follower won't otherwise see applied.
func (r *Path) Receive(m Push) {
	if !r.Group.Leading() || r.Group.Congested() {
		return
	}
	packer := entry.Packer{Time: r.member.AgreedTime(), Erasures: r.Erasures}
	err := event.EachRow(m.rows, func(row *event.Row) error {
		pushed := shareOf(row)
		if own := r.pending.find(&pushed); own == nil || own.appliedAt != 0 && own.appliedAt <= m.applied {
			return packer.Add(row)
		}
		return nil
	})
	if err == nil && len(packer.Entries) > 0 {
		r.Group.Propose(packer.Entries...)
	}
	if m.urgent {
		r.ordering.urgentThrough = r.pending.end
		r.scheduleOrder(r.Host.Now())
	}
}
