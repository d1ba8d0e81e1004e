package delivery

import (
	"errors"
	"slices"
	"time"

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
	horizon       int64
	step          int         // the size of a full list
	rows          RowsByShard // has a key for each shard of the round
	shards        []*cursor

	unanswered int
	answered   []*cursor // that are still busy
	answeredAt time.Duration
}

// stragglersAfter is how long the shards that have answered wait for another to, so that they share the next round too.
const stragglersAfter = time.Second

// startRound takes along the other idle shards that need the same entries read.
func (f *Forwarder) startRound(first *cursor, through uint64) {
	c, after := &f.progress, first.through
	lacks := c.isKnownToLack(first)
	next := &round{
		term: c.term, through: through, unread: c.undelivered(stretch{after + 1, through}), layout: f.Layout(),
		horizon: entry.Horizon(f.Time), step: BulkStep(f.Counters.Memory()), rows: RowsByShard{},
	}
	for _, to := range c.cursors {
		if to.through == after && !to.busy && c.isKnownToLack(to) == lacks {
			to.busy, next.rows[to.shard] = true, nil
			next.shards = append(next.shards, to)
		}
	}
	next.unread = c.unknownTo(next.shards, next.unread)
	open := f.Files
	open.Jobs.Run(host.Stream, func() error { return next.gather(&open.Reader, f.Shard) }, func(err error) {
		if err != nil {
			f.Host.After(readAgainAfter, next.giveUp)
		} else if f.Files == open && f.leads(next) {
			f.offerRound(next)
		}
	})
}

// readAgainAfter leaves time for a damaged log to be mended.
const readAgainAfter = time.Second

func (d *round) giveUp() {
	for _, to := range d.shards {
		to.busy = false
	}
}

// gather reads the round's rows, and lowers through if there are too many for one.
func (d *round) gather(log *entry.Reader, self cluster.ShardID) error {
	newest := d.layout.Features.Routing.Since // the version that last gave keys a shard, or made a group
	for _, group := range d.layout.Features.Groups {
		newest = max(newest, group.Since)
	}
	var parts []cluster.Part
	var encoded []byte
	size, current := 0, uint64(0)
	visit := func(index uint64, logged int64, row *event.Row) error {
		if index != current && size > roundBytes {
			d.through = index - 1
			return entry.ErrEnough
		}
		current = index
		if mayLackGroups := row.Flags&event.Home != 0 && row.Event.Version < newest; row.Flags&event.Forward == 0 && !mayLackGroups {
			return nil
		}
		size += len(row.Event.Bytes())
		// An event under earlier definitions goes to the new groups too, which may be on this very shard.
		e, outdated := row.Event, row.Event.Version < d.layout.Features.Version
		e.Version = max(e.Version, d.layout.Features.Version)
		parts = d.layout.Split(parts[:0], &e)
		for _, part := range parts {
			if e.Sender == 0 && !part.Home { // the same row as the import made, which a sieve can tell
				part.Groups &= d.layout.Features.Affected(&e, d.horizon)
			}
			_, wanted := d.rows[part.Shard]
			switch {
			case !wanted || part.Shard == self && !outdated || part.Groups == 0 && !part.Home:
				continue
			case part.Home:
				encoded = e.AppendArrived(encoded[:0], entry.Arrival(&e, logged))
				d.rows.Add(part.Shard, event.Home, part.Groups, encoded, d.step, 0)
			default:
				encoded = e.AppendSlim(encoded[:0], d.layout.Features.Needs(part.Groups))
				d.rows.Add(part.Shard, 0, part.Groups, encoded, d.step, 0)
			}
		}
		return nil
	}
	for _, s := range d.unread {
		if err := log.DatedRows(s.from, s.to, visit); errors.Is(err, entry.ErrEnough) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f *Forwarder) leads(d *round) bool { return f.IsRunning() && f.progress.term == d.term }

func (f *Forwarder) offerRound(d *round) {
	c, version, rows := &f.progress, d.layout.Features.Version, d.rows
	c.rounds, d.unanswered, d.rows = append(c.rounds, d), len(d.shards), nil
	wanted := func() bool { return f.leads(d) && f.Defs != nil && f.Defs.Version == version }
	for _, to := range d.shards {
		left, allTaken := len(rows[to.shard])+1, true
		done := func(taken bool) {
			if left, allTaken = left-1, allTaken && taken; left == 0 && f.leads(d) {
				f.roundAnswered(d, to, allTaken)
			}
		}
		for _, list := range rows[to.shard] {
			f.node.Offer(to.shard, Offer{Definitions: version, Rows: list}, wanted, done)
		}
		done(true)
	}
}

func (f *Forwarder) roundAnswered(d *round, to *cursor, taken bool) {
	if taken {
		to.through = max(to.through, d.through)
	}
	d.unanswered, d.answered, d.answeredAt = d.unanswered-1, append(d.answered, to), f.Host.Now()
	if d.unanswered == 0 {
		f.Waiters.Check()
		f.Tick()
	}
}

// release frees the shards that have answered for another round.
func (c *progress) release(now time.Duration) {
	c.rounds = slices.DeleteFunc(c.rounds, func(d *round) bool {
		if d.unanswered == 0 || now-d.answeredAt >= stragglersAfter {
			for _, to := range d.answered {
				to.busy = false
			}
			d.answered = nil
		}
		return d.unanswered == 0
	})
}
