package shard

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
)

// An event that reached one shard's log must reach all its shards. Rows marked Forward may not have, so the leader reads
// them back from the log and offers each other shard its share, keeping a cursor for each so that a dead one stalls nobody.

// recordEvery is how often the cursors are logged while they move.
const recordEvery = time.Second

// delivery is the logged progress of that. It pins the log.
type delivery struct {
	Owed    uint64          `json:"owed"`    // the last entry with a row to forward
	Through uint64          `json:"through"` // every shard but the lagging has the rows up to here
	Lagging []laggingCursor `json:"lagging,omitempty"`
}

type laggingCursor struct {
	Shard   cluster.ShardID `json:"shard"`
	Through uint64          `json:"through"`
}

func (d *delivery) done() bool { return d.Through >= d.Owed && len(d.Lagging) == 0 }

func (d *delivery) owe(index uint64) {
	if d.Through >= d.Owed {
		d.Through = index - 1
	}
	d.Owed = index
}

func (d *delivery) cursor(shard cluster.ShardID) uint64 {
	for _, l := range d.Lagging {
		if l.Shard == shard {
			return l.Through
		}
	}
	return d.Through
}

// oldest returns the first entry that some shard may still need.
func (d *delivery) oldest() uint64 {
	if d.done() {
		return noIndex
	}
	oldest := d.Through
	for _, l := range d.Lagging {
		oldest = min(oldest, l.Through)
	}
	return oldest + 1
}

func (d *delivery) apply(body *codec.Reader) {
	d.Through, d.Lagging = max(d.Through, body.Uvarint()), nil
	for body.Len() > 0 {
		d.Lagging = append(d.Lagging, laggingCursor{cluster.ShardID(body.Uvarint()), body.Uvarint()})
	}
}

// A sentCopy is one call's copy of an event. A CopyID alone is too short to tell the copies of one id apart.
type sentCopy struct {
	copy   event.CopyID
	sender event.Sender
}

// An unconfirmedRow was logged as Forward. If its confirmation comes after all, it needs no delivery.
type unconfirmedRow struct {
	sentCopy
	receipt receipt
	by      uint64 // the row is in this entry or an earlier one
}

// A courier is a leader's progress in this term.
type courier struct {
	term        uint64
	cursors     []uint64 // by shard
	busy        []bool
	unconfirmed []unconfirmedRow
	escorts     []*escort // in log order
	recordedAt  time.Duration
	restUntil   time.Duration // no round starts before this

	// Rounds go as far as ripe, which trails the log while rows may yet be confirmed.
	ripe, ripening uint64
	ripeningSince  time.Duration
}

func (c *courier) expectConfirmations(rows []unconfirmedRow, by uint64) {
	for _, row := range rows {
		row.by = by
		c.unconfirmed = append(c.unconfirmed, row)
	}
}

// deliveredThrough reports whether every other shard has the rows up to an entry.
func (r *Replica) deliveredThrough(index uint64) bool {
	if r.applied < index { // a replica that has lost its log owes nothing, but knows nothing either
		return false
	}
	return r.state.Delivery.done() || r.courier.term == r.group.Term() && slices.Min(r.courier.cursors) >= index
}

// deliver starts a round for each set of idle shards that share a cursor.
func (r *Replica) deliver() {
	c, logged := &r.courier, &r.state.Delivery
	if !r.group.Leading() || r.defs == nil {
		*c = courier{}
		return
	}
	if logged.done() {
		return
	}
	if shards := len(r.Node.Map().Shards); c.term != r.group.Term() {
		c.term, c.cursors, c.busy = r.group.Term(), make([]uint64, shards), make([]bool, shards)
	}
	for shard := range c.cursors {
		c.cursors[shard] = max(c.cursors[shard], logged.cursor(cluster.ShardID(shard)))
	}
	c.ripen(logged.Owed, r.patience(), r.Host.Now())
	through := min(c.ripe, c.beforeEscorts(r.Host.Now()))
	for shard, cursor := range c.cursors {
		if !c.busy[shard] && cursor < through && r.Host.Now() >= c.restUntil {
			r.startRound(cursor, through)
		}
	}
	r.recordDelivery()
}

func (c *courier) ripen(owed uint64, waits patience, now time.Duration) {
	if len(c.unconfirmed) == 0 && !waits.paceAll {
		c.ripe = owed
	} else if now-c.ripeningSince >= waits.forward {
		c.ripe, c.ripening, c.ripeningSince = max(c.ripe, c.ripening), owed, now
	}
}

func (r *Replica) recordDelivery() {
	c, now := &r.courier, r.Host.Now()
	if now-c.recordedAt < recordEvery {
		return
	}
	fields := []uint64{slices.Max(c.cursors)}
	changed := fields[0] > r.state.Delivery.Through
	for shard, cursor := range c.cursors {
		changed = changed || cursor > r.state.Delivery.cursor(cluster.ShardID(shard))
		if cursor < fields[0] && cursor < r.state.Delivery.Owed {
			fields = append(fields, uint64(shard), cursor)
		}
	}
	if changed || len(r.state.Delivery.Lagging) > len(fields)/2 {
		c.recordedAt = now
		r.group.Propose(encodeEntry(deliveredEntry, fields...))
	}
}
