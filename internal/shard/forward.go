package shard

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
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

// An unconfirmedRow was logged as Forward. If its confirmation comes after all, it needs no delivery.
type unconfirmedRow struct {
	copy    event.CopyID
	receipt receipt
	by      uint64 // the row is in this entry or an earlier one
}

// A courier is a leader's progress in this term.
type courier struct {
	term        uint64
	cursors     []uint64 // by shard
	busy        []bool
	unconfirmed []unconfirmedRow
	recordedAt  time.Duration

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
	c.ripen(logged.Owed, r.Host.Now())
	for shard, cursor := range c.cursors {
		if !c.busy[shard] && cursor < c.ripe {
			r.startRound(cursor)
		}
	}
	r.recordDelivery()
}

func (c *courier) ripen(owed uint64, now time.Duration) {
	if len(c.unconfirmed) == 0 {
		c.ripe = owed
	} else if now-c.ripeningSince >= confirmPatience {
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

// A round delivers one stretch of the log to some shards.
type round struct {
	term, after, through uint64
	layout               cluster.Map
	unconfirmed          []unconfirmedRow
	rows                 map[cluster.ShardID][]byte // has a key for each shard of the round
	shards               []cluster.ShardID
	unanswered           int
}

func (r *Replica) startRound(after uint64) {
	c := &r.courier
	next := &round{term: c.term, after: after, through: c.ripe, layout: *r.Node.Map(), rows: map[cluster.ShardID][]byte{}}
	next.layout.Features = r.defs
	for shard, cursor := range c.cursors {
		if cursor == after && !c.busy[shard] {
			c.busy[shard], next.rows[cluster.ShardID(shard)] = true, nil
			next.shards = append(next.shards, cluster.ShardID(shard))
		}
	}
	for len(c.unconfirmed) > 0 && c.unconfirmed[0].by <= after {
		c.unconfirmed = c.unconfirmed[1:]
	}
	next.unconfirmed = c.unconfirmed
	files := r.storage
	files.jobs.Go(host.Stream, func() {
		err := next.gather(files, r.Shard)
		r.running(func() {
			if r.storage == files && err == nil {
				r.offerRound(next)
			}
		})()
	})
}

var errRoundFull = errors.New("the round is full")

// gather reads the round's rows, and lowers through if there are too many for one.
func (d *round) gather(files *storage, self cluster.ShardID) error {
	confirmed := map[event.CopyID]bool{}
	for _, row := range d.unconfirmed {
		confirmed[row.copy] = row.receipt.confirmed()
	}
	var parts []cluster.Part
	var encoded []byte
	size, current := 0, uint64(0)
	err := files.rows(d.after+1, d.through, func(index uint64, row *event.Row) error {
		if index != current && size > maxOfferBytes {
			d.through = index - 1
			return errRoundFull
		}
		current = index
		if row.Flags&event.Forward == 0 || confirmed[row.Event.Copy] {
			return nil
		}
		size += len(row.Event.Bytes())
		// An event under earlier definitions goes to the new families too, which may be on this very shard.
		e, outdated := row.Event, row.Event.Version < d.layout.Features.Version
		e.Version = max(e.Version, d.layout.Features.Version)
		parts = d.layout.Split(parts[:0], &e)
		for _, part := range parts {
			rows, wanted := d.rows[part.Shard]
			switch {
			case !wanted || part.Shard == self && !outdated:
			case part.Home:
				encoded = e.AppendWhole(encoded[:0])
				d.rows[part.Shard] = event.AppendRow(rows, event.Home, part.Families, encoded)
			default:
				encoded = e.AppendSlim(encoded[:0], d.layout.Features.Needs(part.Families))
				d.rows[part.Shard] = event.AppendRow(rows, 0, part.Families, encoded)
			}
		}
		return nil
	})
	if errors.Is(err, errRoundFull) {
		return nil
	}
	return err
}

func (r *Replica) offerRound(d *round) {
	d.unanswered = len(d.shards)
	for _, shard := range d.shards {
		if len(d.rows[shard]) == 0 {
			r.roundAnswered(d, shard, true)
			continue
		}
		offer := Offer{Definitions: d.layout.Features.Version, Rows: d.rows[shard]}
		r.later(func() {
			r.Node.Offer(shard, offer, func(taken bool) { r.running(func() { r.roundAnswered(d, shard, taken) })() })
		})
	}
}

func (r *Replica) roundAnswered(d *round, shard cluster.ShardID, taken bool) {
	c := &r.courier
	if c.term != d.term {
		return
	}
	if taken {
		c.cursors[shard] = max(c.cursors[shard], d.through)
	}
	d.unanswered--
	if d.unanswered > 0 {
		return
	}
	for _, each := range d.shards {
		c.busy[each] = false
	}
	r.checkAwaited()
	r.deliver()
}
