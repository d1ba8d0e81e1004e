package shard

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
)

const (
	pushPatience       = 2 * orderEvery
	urgentPushPatience = 20 * time.Millisecond
	maxPushBytes       = 256 << 10
)

// A push is a follower's overdue rows.
type push struct {
	applied uint64 // the follower's
	urgent  bool
	rows    []byte
}

func (m push) Append(dst []byte) []byte {
	return append(codec.AppendBool(appendMessage(dst, pushKind, m.applied), m.urgent), m.rows...)
}

func (r *Replica) push() {
	o, now, waits := &r.ordering, r.Host.Now(), r.patience()
	if r.applied < r.peers.get(nodeOf(o.leader)).applied {
		return // what is pending here may be in the entries to come
	}
	if o.handed > r.pending.head && now-o.handedAt > waits.pushAgain {
		o.handed = 0
	}
	if seats := r.placement().Seats; seats[(r.seat+len(seats)-1)%len(seats)] == nodeOf(o.leader) {
		waits.stagger = 0 // the seat after the leader's goes first
	}
	m := push{applied: r.applied}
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
		r.send(nodeOf(o.leader), m)
	}
	r.scheduleOrder(now)
}

// missed reports that the log has gone past a row, or stands still without it. A log that is only behind does neither.
func (r *Replica) missed(row *pendingRow, urgent bool, waits *patience, now time.Duration) bool {
	patience := waits.pushConfirmed + waits.stagger
	if urgent {
		patience = urgentPushPatience
	} else if !row.receipt.confirmed() {
		patience = waits.pushUnconfirmed + waits.stagger
	}
	return r.pending.appliedArrival-row.arrived > patience || now-max(row.arrived, r.ordering.movedAt) >= patience
}

// receive proposes the rows that the follower won't otherwise see applied.
func (m push) receive(r *Replica, _ cluster.NodeID) {
	if !r.group.Leading() || r.group.Congested() {
		return
	}
	packer := rowPacker{logTime: r.agreedTime(), erasures: r.erasures}
	err := event.EachRow(m.rows, func(row *event.Row) error {
		pushed := shareOf(row)
		if own := r.pending.find(&pushed); own == nil || own.appliedAt != 0 && own.appliedAt <= m.applied {
			return packer.add(row)
		}
		return nil
	})
	if err == nil && len(packer.entries) > 0 {
		r.group.Propose(packer.entries...)
	}
	if m.urgent {
		r.ordering.urgentThrough = r.pending.end
		r.scheduleOrder(r.Host.Now())
	}
}
