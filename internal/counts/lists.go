package counts

import (
	"cmp"
	"time"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/request/snapshot"
)

// mostRecentEntries bounds the log entries that recent lists cover, whatever their age.
const mostRecentEntries = 4096

// Until a coordinator follows a hot key, the total cost of its lists grows with the square of its rate. So what a list has
// beyond a few entries draws on an allowance of four million entries a second.
const (
	freeList      = 32
	listEntryCost = 250 * time.Nanosecond
	listCredit    = 50 * time.Millisecond
)

// mayList reports whether a pending list is short enough, or else affordable.
func (s *Store) mayList(entries int) bool {
	if entries > s.cfg.Tuning.MaxList || entries > freeList && s.inDebt() {
		return false
	}
	s.chargeList(entries - freeList)
	return true
}

// inDebt reports whether the allowance is used up. It reads the clock only while some lists are unpaid.
func (s *Store) inDebt() bool {
	if s.listsPaidAt == 0 {
		return false
	}
	owed := s.listsPaidAt - s.cfg.Host.Now()
	if owed <= 0 {
		s.listsPaidAt = 0
	}
	return owed > listCredit
}

func (s *Store) chargeList(entries int) {
	if entries > 0 {
		s.listsPaidAt = max(s.listsPaidAt, s.cfg.Host.Now()) + time.Duration(entries)*listEntryCost
	}
}

func (r *reader) list(q *Query, queue *inline.Queue, scored *inline.Held) error {
	most := r.cfg.Tuning.MaxList
	if r.inDebt() {
		most = min(most, freeList)
	}
	r.chargeList(r.listRecent(q, freeList, most) - freeList)
	return r.listPending(q, queue, scored)
}

// listPending lists the pending copies that would add to a window.
func (r *reader) listPending(q *Query, queue *inline.Queue, scored *inline.Held) (err error) {
	out := &r.snapshot
	for held := range r.pending.All(queue) {
		if held == scored {
			continue
		}
		// Going on after a miss starts all the fetches at once.
		if missed := r.refresh(held); missed != nil {
			err = cmp.Or(err, missed)
			continue
		}
		if held.Prior.Spread(r.cfg.Defs.IDMemory) {
			return errSettle
		}
		out.Pending = r.appendPending(out.Pending, q, held)
	}
	return err
}

// appendPending appends a refreshed copy, if it matters.
func (r *reader) appendPending(list []byte, q *Query, held *inline.Held) []byte {
	fact := held.Fact
	fact.Counts &= r.window.Holds(fact.Time) &^ held.Prior.Seen
	// A restamped copy is listed even if it adds nothing: it may link to a far copy that another replica has applied.
	if fact.Counts == 0 && held.Prior.Oldest == held.Prior.Newest {
		return list
	}
	return snapshot.AppendEntry(list, q.Family, q.AsOf, &fact, held.Prior.Present(r.window))
}

// refresh brings a pending copy's prior up to date.
func (r *reader) refresh(held *inline.Held) (err error) {
	if held.Epoch != r.epoch {
		if r.sameID, err = r.record.Probe(r.sameID[:0], &held.Fact, &held.Prior, r.cfg.Defs.IDMemory); err != nil {
			return err
		}
	} else if held.Applied == r.applied {
		return nil
	}
	r.sameID = r.observeLive(r.sameID[:0], &r.live, &held.Fact, &held.Prior)
	held.Epoch, held.Applied = r.epoch, r.applied
	return nil
}

// floorFor returns the last log entry that a recent list needn't cover.
func (s *Store) floorFor(q *Query) uint64 {
	return min(max(q.Since, q.Fence, s.recentFloor, s.batch.Position), s.applied)
}

// listRecent lists the copies applied after a floor, which it raises where a list can't go further back.
// A laggard is seldom more than a few entries behind, so a hot key's list ends once it has enough copies.
func (r *reader) listRecent(q *Query, enough, most int) (listed int) {
	out := &r.snapshot
	reach := inline.Reach{Floor: r.floorFor(q), Enough: enough, Most: most}
	r.eachRecent(&reach, func(g *inline.Generation, c inline.CopyRef) {
		if fact := g.Fact(c); fact.Counts != 0 {
			counted, _ := g.Adds(c, r.window)
			out.Recent = snapshot.AppendEntry(out.Recent, q.Family, q.AsOf, &fact, counted)
		}
	})
	out.Depth = r.applied - reach.Floor
	return reach.Listed
}

func (r *reader) eachRecent(reach *inline.Reach, visit func(*inline.Generation, inline.CopyRef)) {
	for i := len(r.generations) - 1; i >= 0 && reach.Floor < r.applied; i-- {
		if g, k := r.generations[i].inline, r.live.refs[i]; k != 0 {
			g.Recent(k, reach, func(c inline.CopyRef) { visit(g, c) })
		}
	}
}
