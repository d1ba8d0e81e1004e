package shard

import (
	"cmp"
	"errors"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

// A leader backfills in passes, one at a time. Each reads a stretch of the log, and offers each shard a slim row for the new
// families of the whole events in it. Offers are idempotent, so a new leader just goes on from the logged index.

const (
	// A pass ends after so many rows offered, or read. Passes start passEvery apart on average, which bounds the extra load.
	passRows     = 4096
	passReadRows = 1 << 18
	passEvery    = 400 * time.Millisecond
	paceRows     = 512
)

// A replayer is a leader's progress in one term, under one version of the definitions.
type replayer struct {
	term     uint64
	version  uint32
	begun    bool
	from     uint64 // where the part of the log that matters starts
	through  uint64
	gap      bool
	busy     bool
	dueAt    time.Duration
	loggedAt time.Duration
}

func (r *Replica) replayForBackfill() {
	if !r.group.Leading() {
		return
	}
	if p := r.replayer; p == nil || p.term != r.group.Term() || p.version != r.defs.Version {
		r.replayer = &replayer{term: r.group.Term(), version: r.defs.Version}
	}
	p, logged, now := r.replayer, &r.state.Backfill, r.Host.Now()
	p.through = max(p.through, logged.Through)
	if p.through > logged.Through && now-p.loggedAt >= recordEvery {
		p.loggedAt = now
		r.group.Propose(r.backfillEntry(replayedStep, p.through, field(p.gap)))
	}
	if !p.busy && p.through < logged.End && now >= p.dueAt && r.saved >= logged.End {
		p.busy, p.dueAt = true, now+passEvery/2+r.jitter(passEvery)
		r.startPass(p)
	}
}

// A pass is one stretch of the backfill.
type pass struct {
	after, through uint64
	layout         cluster.Map
	families       event.FamilyMask
	oldest         int64 // earlier events can't matter
	maxRows        int
	gap            bool
	rows           [][]byte // by shard
	unanswered     int
}

func (r *Replica) startPass(p *replayer) {
	layout := r.layoutWithOwnDefinitions()
	families, retention := r.defs.Unfilled()
	next := &pass{
		after: p.through, through: r.state.Backfill.End, layout: layout, families: families,
		oldest: r.state.Time - retention - expirySlack, maxRows: cmp.Or(r.Sizes.PassRows, passRows),
		rows: make([][]byte, len(layout.Shards)),
	}
	files, first := r.storage, !p.begun
	files.jobs.Go(host.Stream, func() {
		if first { // skip the entries that are too old to matter
			next.after = files.lastBefore(next.oldest-expirySlack, next.after, next.through-1)
		}
		err := next.gather(files, func() { r.Host.Pace(host.Stream) })
		r.Lock()
		defer r.Unlock()
		p.busy = err == nil && r.storage == files && r.group != nil
		if !p.busy {
			return
		}
		if first {
			p.begun, p.from = true, next.after
		}
		r.offerPass(p, next)
	})
}

// gather reads the pass's rows, and lowers through if there are too many for one.
func (p *pass) gather(files *storage, pace func()) error {
	if p.families == 0 {
		return nil
	}
	var parts []cluster.Part
	var slim []byte
	offered, read, current := 0, 0, uint64(0)
	err := files.rows(p.after+1, p.through, func(index uint64, row *event.Row) error {
		if index != current && (offered >= p.maxRows || read >= passReadRows) {
			p.through = index - 1
			return errRoundFull
		}
		current, read = index, read+1
		if read%paceRows == 0 {
			pace()
		}
		e := row.Event
		parts = p.layout.SplitFamilies(parts[:0], &e, p.missed(row))
		e.Version = p.layout.Features.Version
		for _, part := range parts {
			slim = e.AppendSlim(slim[:0], p.layout.Features.Needs(part.Families))
			p.rows[part.Shard] = event.AppendRow(p.rows[part.Shard], 0, part.Families, slim)
		}
		offered += len(parts)
		return nil
	})
	p.gap = files.log.First() > p.after+1
	if errors.Is(err, errRoundFull) {
		return nil
	}
	return err
}

// missed returns the new families that count a row's event and didn't exist for it. Forward rows may have no Home row yet.
func (p *pass) missed(row *event.Row) (missed event.FamilyMask) {
	e := &row.Event
	if row.Flags&(event.Home|event.Forward) == 0 || e.Time < p.oldest {
		return 0
	}
	for m := p.families; m != 0; m &= m - 1 {
		if f := p.layout.Features.Family(m.First()); e.Version < f.Since && f.Applies(e) && f.Fact(e).Counts != 0 {
			missed |= 1 << f.Slot
		}
	}
	return missed
}

func (r *Replica) offerPass(p *replayer, next *pass) {
	answered := func() {
		next.unanswered--
		if next.unanswered == 0 {
			p.busy, p.through, p.gap = false, max(p.through, next.through), p.gap || next.gap
		}
	}
	next.unanswered = 1
	for shard, rows := range next.rows {
		if len(rows) > 0 {
			next.unanswered++
			r.offerUntilTaken(p, cluster.ShardID(shard), Offer{Definitions: p.version, Kind: Backfill, Rows: rows}, answered)
		}
	}
	answered()
}

// offerUntilTaken gives up only when the replayer's time is over. It calls taken with the lock held.
func (r *Replica) offerUntilTaken(p *replayer, shard cluster.ShardID, offer Offer, taken func()) {
	r.later(func() {
		r.Node.Offer(shard, offer, func(ok bool) {
			r.Lock()
			defer r.Unlock()
			switch {
			case ok:
				taken()
			case r.group != nil && r.group.Leading() && r.replayer == p:
				r.offerUntilTaken(p, shard, offer, taken)
			case r.replayer == p:
				r.replayer = nil
			}
		})
	})
}

// backfillPercent returns how much of its replay a leader has done.
func (r *Replica) backfillPercent() uint64 {
	p, end := r.replayer, r.state.Backfill.End
	if p == nil || p.version != r.defs.Version || end <= p.from {
		return 0
	}
	return 100 * (min(p.through, end) - min(p.from, p.through)) / (end - p.from)
}
