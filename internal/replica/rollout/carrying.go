package rollout

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/counters/carry"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/vfs"
)

// Lifetime features outlast the log. So the leader reads each stretch of it once more when that has left the longest window,
// offers its own shard the rows that those features still need, and logs how far it has come. Only that much of the log may expire.
// It waits while the definitions change, since a backfill or a move of keys reads the log only up to some entry.
// It also waits for the end of an upgrade once it has met a correction, which release 0.6 has no way to carry.

const (
	// carriesInIDMemory is how many stretches a quiet shard cuts its id memory into.
	carriesInIDMemory = 16
	// A carrier that is behind rests so little that it goes through the log catchUp times as fast as that was written.
	catchUp = 3
)

var errAwaitsUpgrade = errors.New("an old amount of a lifetime max or min has been corrected, and can't be carried until the upgrade is finished")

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

// CarryingError returns why this replica's carrying, if it leads, doesn't go on.
func (r *Rollout) CarryingError() error {
	switch m := r.Node.Map(); {
	case m.Upcoming != nil || m.Features.Backfilling:
		return errors.New("it waits for a change of features or a move of keys to end")
	case r.carrier == nil || !r.Raft.Leading():
		return nil
	}
	return r.carrier.failure
}

// A carrier is a leader's progress in one term, under one version of the definitions. It reads a stretch while it offers the one before.
type carrier struct {
	term    uint64
	version uint32
	through uint64 // this and until have been read
	until   int64
	reading bool
	queue   []*carriage // the first is being offered
	dueAt   time.Duration
	failure error           // of the last reading
	heldIn  version.Cluster // in which some row of the next stretch must wait, or zero
}

// A carriage is the rows of one stretch.
type carriage struct {
	after, through uint64
	until          int64
	span           time.Duration // in which they were logged
	behind         bool
	form           carriedForm
	mostBytes      int64
	step           int
	rows           delivery.RowsByShard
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
	until, period := entry.Horizon(r.member.AgreedTime())-r.Defs.Reach(), max(r.Defs.IDMemory/carriesInIDMemory, entry.ExpirySlack/5)
	if !p.reading && len(p.queue) < 2 && p.heldIn != m.Active && r.Host.Now() >= p.dueAt && until-p.until >= period {
		r.startCarriage(p, &carriage{
			after: p.through, until: until, behind: until-p.until >= 2*period, form: formFor(m), step: r.node.OfferSize(), rows: delivery.RowsByShard{},
		})
	}
}

func (r *Rollout) startCarriage(p *carrier, next *carriage) {
	priority := host.Batch
	if next.behind {
		priority = host.Stream
	}
	open, snapshot := r.Files, r.Counters.SnapshotAs(priority)
	next.mostBytes, p.reading = min(snapshot.Memory/2, int64(r.window())*4), true // few of those bytes are rows that are offered
	open.Jobs.Run(priority, func() error {
		defer snapshot.Release()
		return next.gather(&open.Reader, carry.New(snapshot, r.Shard, open.Search), r.Shard)
	}, func(err error) {
		if p.reading = false; r.Files != open || r.Raft == nil || err != nil {
			p.dueAt = r.Host.Now() + recordEvery
			r.carryingFailed(p, open, next, err)
			return
		}
		p.through, p.until, p.failure, p.queue = next.through, max(p.until, next.until), nil, append(p.queue, next)
		if next.through == next.after {
			p.dueAt = r.Host.Now() + 10*recordEvery
		}
		if len(p.queue) == 1 {
			r.offerCarriage(p)
		}
		r.Host.After(0, r.WhileRunning(r.Tick))
	})
}

// carryingFailed has damaged runs or id files repaired. The log reports its own damage.
func (r *Rollout) carryingFailed(p *carrier, open *files.Set, failed *carriage, err error) {
	if err == nil || r.Files != open {
		return
	}
	if p.failure == nil {
		r.Log.Warn("the log can't expire, since old events can't be carried for lifetime features", "error", err)
	}
	if p.failure = err; errors.Is(err, errAwaitsUpgrade) {
		p.heldIn = failed.form.active
	} else if errors.Is(err, vfs.ErrDamaged) {
		open.FailNow(files.ViewsFault, err)
	}
}

// gather reads the entries that were logged before until, and lowers that if there are too many for one stretch.
func (c *carriage) gather(log *entry.Reader, stretch *carry.Stretch, shard cluster.ShardID) error {
	if unseen := log.TimeAt(stretch.Position+1, log.Log.State().Commit); unseen != 0 { // the runs must have every live copy of its events
		c.until = min(c.until, unseen-stretch.Rules.Defs.Reach())
	}
	c.through = log.LastBefore(c.until, c.after, stretch.Position)
	read, current, began := 0, uint64(0), int64(0)
	err := log.DatedRows(c.after+1, c.through, func(index uint64, logged int64, row *event.Row) error {
		if index != current && (stretch.Bytes() >= c.mostBytes || read >= 16*passReadRows) {
			c.through, c.until = index-1, logged
			return entry.ErrEnough
		}
		began = cmp.Or(began, logged)
		c.span = time.Duration(logged-began) * time.Millisecond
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
	if err == nil && stretch.MustWait(c.form.active) {
		return errAwaitsUpgrade
	}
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

// offerCarriage offers the rows of the first in the queue, and logs its step once they have been taken.
func (r *Rollout) offerCarriage(p *carrier) {
	wanted := func() bool {
		return r.carrier == p && r.Raft != nil && r.Raft.Leading() && r.Raft.Term() == p.term && r.Defs.Version == p.version
	}
	next, unanswered := p.queue[0], 1
	done := func(taken bool) {
		if unanswered--; !taken && r.carrier == p {
			r.carrier = nil
		}
		if unanswered > 0 || !wanted() {
			return
		}
		step := r.stepEntry(carriedStep, next.through, uint64(max(next.until, 0)), uint64(r.member.AgreedTime()), uint64(r.Defs.IDMemory))
		if _, proposed := r.Raft.Propose(step); !proposed {
			r.carrier = nil
		} else if p.queue = slices.Delete(p.queue, 0, 1); len(p.queue) > 0 {
			r.offerCarriage(p)
			r.Host.After(0, r.WhileRunning(r.Tick))
		}
	}
	lists, rest := next.rows[r.Shard], time.Duration(0)
	for _, rows := range lists {
		unanswered++
		offer := delivery.Offer{Definitions: p.version, Kind: delivery.Backfill, Rows: rows, Rested: next.behind}
		r.Host.After(rest, func() { r.node.Offer(r.Shard, offer, wanted, done) })
		if next.behind { // the pace of imports rises only while it costs requests nothing
			rest += min(r.node.RestAfter(len(rows)), next.span/time.Duration(catchUp*len(lists)))
		}
	}
	done(true)
}
