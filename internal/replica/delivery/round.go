package delivery

import (
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
)

// A round delivers one stretch of the log to some shards.
type round struct {
	term, through uint64
	unread        []stretch
	layout        cluster.Map
	rows          map[cluster.ShardID][]byte // has a key for each shard of the round
	shards        []cluster.ShardID
	unanswered    int
}

func (f *Forwarder) startRound(after, through uint64) {
	c := &f.progress
	next := &round{
		term: c.term, through: through, unread: c.undelivered(stretch{after + 1, through}), layout: f.Layout(),
		rows: map[cluster.ShardID][]byte{},
	}
	for shard, cursor := range c.cursors {
		if cursor == after && !c.busy[shard] {
			c.busy[shard], next.rows[cluster.ShardID(shard)] = true, nil
			next.shards = append(next.shards, cluster.ShardID(shard))
		}
	}
	open := f.Files
	open.Jobs.Run(host.Stream, func() error { return next.gather(&open.Reader, f.Shard) }, func(err error) {
		if f.Files == open && f.Group != nil && err == nil {
			f.offerRound(next)
		}
	})
}

// gather reads the round's rows, and lowers through if there are too many for one.
func (d *round) gather(log *entry.Reader, self cluster.ShardID) error {
	var newest uint32 // the version that made the latest family
	for _, family := range d.layout.Features.Families {
		newest = max(newest, family.Since)
	}
	var parts []cluster.Part
	var encoded []byte
	size, current := 0, uint64(0)
	visit := func(index uint64, row *event.Row) error {
		if index != current && size > MaxOfferBytes {
			d.through = index - 1
			return entry.ErrEnough
		}
		current = index
		if mayLackFamilies := row.Flags&event.Home != 0 && row.Event.Version < newest; row.Flags&event.Forward == 0 && !mayLackFamilies {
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
		if err := log.Rows(s.from, s.to, visit); errors.Is(err, entry.ErrEnough) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f *Forwarder) offerRound(d *round) {
	d.unanswered = len(d.shards)
	for _, shard := range d.shards {
		if len(d.rows[shard]) == 0 {
			f.roundAnswered(d, shard, true)
			continue
		}
		if f.Node.Map().Large() {
			f.progress.restUntil = max(f.progress.restUntil, f.Host.Now()) + restPerOffer
		}
		offer := Offer{Definitions: d.layout.Features.Version, Rows: d.rows[shard]}
		f.node.Offer(shard, offer, func(taken bool) { f.roundAnswered(d, shard, taken) })
	}
}

func (f *Forwarder) roundAnswered(d *round, shard cluster.ShardID, taken bool) {
	c := &f.progress
	if f.Group == nil || c.term != d.term {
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
	f.Waiters.Check()
	f.Tick()
}
