package rollout

import (
	"errors"
	"time"

	"example.com/velocity/internal/counters/carry"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
)

// Lifetime features outlast the log. So the leader reads each stretch of it once more when that has left the longest window,
// offers its own shard the rows that those features still need, and logs how far it has come. Only that much of the log may expire.
// It waits while the definitions change, since a backfill or a move of keys reads the log only up to some entry.
// It also waits for the end of an upgrade once it has met a correction, which release 0.6 has no way to carry.

// carriesInIDMemory is how many stretches a quiet shard cuts its id memory into.
const carriesInIDMemory = 16

// Carrying is the logged progress of that.
type Carrying struct {
	// Through is the last entry whose rows have been carried, and Until a log time before which all entries have.
	Through uint64 `json:"through,omitempty"`
	Until   int64  `json:"until_ms,omitempty"`
	// The log may expire through Settled. A reader that began before the rows up to Pending were carried may still need those,
	// so they wait until SettlesAt, and until the exact runs have the entry that logged them.
	Settled   uint64 `json:"settled,omitempty"`
	Pending   uint64 `json:"pending,omitempty"`
	PendingIn uint64 `json:"pending_in,omitempty"`
	SettlesAt int64  `json:"settles_at_ms,omitempty"`
}

// apply takes a step that an entry has logged at some time. Rows settle within an id memory, which the log has to spare.
func (c *Carrying) apply(index, through uint64, until, now, idMemory int64) {
	c.Through, c.Until = max(c.Through, through), max(c.Until, until)
	if now >= c.SettlesAt {
		c.Settled, c.Pending, c.PendingIn, c.SettlesAt = c.Pending, c.Through, index, now+max(idMemory/3, entry.ExpirySlack)
	}
}

// Uncarried returns the first entry that lifetime features may still need.
func (r *Rollout) Uncarried() uint64 {
	switch c := &r.backfill.Carrying; {
	case r.Defs == nil || !r.Defs.HasLifetime():
		return entry.NoIndex
	case r.Counters.Recomputed() < c.PendingIn:
		return 0
	case r.Time >= c.SettlesAt:
		return c.Pending + 1
	default:
		return c.Settled + 1
	}
}

// A carrier is a leader's progress in one term, under one version of the definitions.
type carrier struct {
	term    uint64
	version uint32
	busy    bool
	through uint64 // this and until have been proposed
	until   int64
	dueAt   time.Duration
	heldIn  version.Cluster // in which some row of the next stretch must wait, or zero
}

// A carriage is the rows of one stretch.
type carriage struct {
	after, through uint64
	until          int64
	form           carriedForm
	mostBytes      int64
	step           int
	rows           delivery.RowsByShard
	held           bool
}

func (r *Rollout) carryIfDue(m *cluster.Map) {
	if r.Defs == nil || !r.Raft.Leading() || r.Defs.Version != m.Features.Version || !r.Defs.HasLifetime() || !r.member.Serving() || !r.HasCounters() {
		return
	}
	if p := r.carrier; p == nil || p.term != r.Raft.Term() || p.version != r.Defs.Version {
		r.carrier = &carrier{term: r.Raft.Term(), version: r.Defs.Version}
	}
	p, logged := r.carrier, &r.backfill.Carrying
	p.through, p.until = max(p.through, logged.Through), max(p.until, logged.Until)
	until := entry.Horizon(r.member.AgreedTime()) - r.Defs.Reach()
	if !p.busy && p.heldIn != m.Active && r.Host.Now() >= p.dueAt && until-p.until >= max(r.Defs.IDMemory/carriesInIDMemory, entry.ExpirySlack/5) {
		p.busy = true
		r.startCarriage(p, &carriage{after: p.through, until: until, form: formFor(m), step: r.node.OfferSize(), rows: delivery.RowsByShard{}})
	}
}

func (r *Rollout) startCarriage(p *carrier, next *carriage) {
	open, snapshot := r.Files, r.Counters.Snapshot()
	next.mostBytes = min(snapshot.Memory/2, int64(r.window())*4) // few of those bytes are rows that are offered
	open.Jobs.Run(host.Batch, func() error {
		defer snapshot.Release()
		return next.gather(&open.Reader, carry.New(snapshot, r.Shard, open.Search), r.Shard)
	}, func(err error) {
		if next.held {
			p.heldIn = next.form.active
			r.Log.Warn("the log won't expire until the upgrade is finished, since an old amount of a lifetime max or min has been corrected")
		}
		if err != nil || next.held || r.Files != open || r.Raft == nil {
			p.busy, p.dueAt = false, r.Host.Now()+recordEvery
			return
		}
		r.offerCarriage(p, next)
	})
}

// gather reads the entries that were logged before until, and lowers that if there are too many for one stretch.
func (c *carriage) gather(log *entry.Reader, stretch *carry.Stretch, shard cluster.ShardID) error {
	if unseen := log.TimeAt(stretch.Position+1, log.Log.State().Commit); unseen != 0 { // the runs must have every live copy of its events
		c.until = min(c.until, unseen-stretch.Rules.Defs.Reach())
	}
	c.through = log.LastBefore(c.until, c.after, stretch.Position)
	read, current := 0, uint64(0)
	err := log.DatedRows(c.after+1, c.through, func(index uint64, logged int64, row *event.Row) error {
		if index != current && (stretch.Bytes() >= c.mostBytes || read >= 16*passReadRows) {
			c.through, c.until = index-1, logged
			return entry.ErrEnough
		}
		stretch.Add(index, row, entry.Arrival(&row.Event, logged))
		if current, read = index, read+1; read%paceRows == 0 {
			return stretch.Pace()
		}
		return nil
	})
	if err != nil && !errors.Is(err, entry.ErrEnough) {
		return err
	}
	needed, err := stretch.Needed()
	c.held = stretch.MustWait(c.form.active)
	c.form.addCopies(c.rows, shard, needed, stretch.Rules.Defs, c.step)
	return err
}

// A carriedForm says how rows are logged again.
type carriedForm struct {
	asHomes bool // so that they go into backups and exports
	active  version.Cluster
}

func formFor(m *cluster.Map) carriedForm {
	// A standby of release 0.6 left them out of its backup.
	return carriedForm{m.Active >= version.Fourth || m.Coverage.Standby == nil, m.Active}
}

func (f carriedForm) addCopies(to delivery.RowsByShard, shard cluster.ShardID, rows []carry.Row, defs *feature.Set, step int) {
	for _, row := range rows {
		row.EachCopy(defs, f.active, func(groups event.GroupMask, encoded []byte, time int64) {
			if f.asHomes {
				to.Add(shard, event.Home, groups, event.Stamp{Arrived: row.Arrived, Imported: true}.Append(encoded, time), step, 0)
			} else {
				to.Add(shard, 0, groups, encoded, step, 0)
			}
		})
	}
}

// Rescue logs some old rows again, as counters.Config asks. Any replica may, and it goes on until the shard has taken them.
func (r *Rollout) Rescue(rows []byte) {
	lists, open, defs := delivery.RowsByShard{}, r.Files, r.Defs
	form := formFor(r.Node.Map())
	form.addCopies(lists, r.Shard, carry.Rescued(defs, form.active, rows), defs, r.node.OfferSize())
	wanted, refused := func() bool { return r.Files == open }, false
	for _, list := range lists[r.Shard] { // as deliveries, of which the leader logs only those that it hasn't just had from a peer
		r.node.Offer(r.Shard, delivery.Offer{Definitions: defs.Version, Kind: delivery.Delivery, Rows: list}, wanted, func(taken bool) {
			if !taken && !refused && wanted() {
				refused = true
				r.Host.After(recordEvery, r.WhileRunning(func() { r.Rescue(rows) }))
			}
		})
	}
}

func (r *Rollout) offerCarriage(p *carrier, next *carriage) {
	wanted := func() bool {
		return r.carrier == p && r.Raft != nil && r.Raft.Leading() && r.Raft.Term() == p.term && r.Defs.Version == p.version
	}
	unanswered := 1
	done := func(taken bool) {
		if unanswered--; !taken && r.carrier == p {
			r.carrier = nil
		}
		if unanswered > 0 || !wanted() {
			return
		}
		step := r.stepEntry(carriedStep, next.through, uint64(max(next.until, 0)), uint64(r.member.AgreedTime()), uint64(r.Defs.IDMemory))
		if _, proposed := r.Raft.Propose(step); proposed {
			p.through, p.until = next.through, max(p.until, next.until)
		}
		if p.busy = false; next.through == next.after {
			p.dueAt = r.Host.Now() + 10*recordEvery
		}
	}
	for _, rows := range next.rows[r.Shard] {
		unanswered++
		r.node.Offer(r.Shard, delivery.Offer{Definitions: p.version, Kind: delivery.Backfill, Rows: rows}, wanted, done)
	}
	done(true)
}
