package shard

import (
	"errors"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

// A round delivers one stretch of the log to some shards.
type round struct {
	term, through uint64
	unread        []stretch
	layout        cluster.Map
	unconfirmed   []unconfirmedRow
	rows          map[cluster.ShardID][]byte // has a key for each shard of the round
	shards        []cluster.ShardID
	unanswered    int
}

// layoutWithOwnDefinitions returns a map that splits events as this replica's log has them defined.
func (r *Replica) layoutWithOwnDefinitions() cluster.Map {
	layout := *r.Node.Map()
	layout.Features = r.defs
	return layout
}

func (r *Replica) startRound(after, through uint64) {
	c := &r.courier
	next := &round{
		term: c.term, through: through, unread: c.unescorted(stretch{after + 1, through}), layout: r.layoutWithOwnDefinitions(),
		rows: map[cluster.ShardID][]byte{},
	}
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
	confirmed := map[sentCopy]bool{}
	for _, row := range d.unconfirmed {
		confirmed[row.sentCopy] = row.receipt.confirmed()
	}
	var parts []cluster.Part
	var encoded []byte
	size, current := 0, uint64(0)
	visit := func(index uint64, row *event.Row) error {
		if index != current && size > maxOfferBytes {
			d.through = index - 1
			return errRoundFull
		}
		current = index
		if row.Flags&event.Forward == 0 || confirmed[sentCopy{row.Event.Copy, row.Event.Sender}] {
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
	}
	for _, s := range d.unread {
		if err := files.rows(s.from, s.to, visit); errors.Is(err, errRoundFull) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) offerRound(d *round) {
	d.unanswered = len(d.shards)
	for _, shard := range d.shards {
		if len(d.rows[shard]) == 0 {
			r.roundAnswered(d, shard, true)
			continue
		}
		r.courier.restUntil = max(r.courier.restUntil, r.Host.Now()) + r.patience().restPerOffer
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
