package counts

import (
	"cmp"
	"time"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
)

// mostRecentEntries bounds the log entries that recent lists cover, whatever their age.
const mostRecentEntries = 4096

// A key's lists grow with its rate, so their total cost grows with its square, and the slower a replica gets the
// longer they are. To break that circle, what a list has beyond a few entries draws on an allowance of four
// million entries a second.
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

// list makes a key's lists, and shares them if either is long.
func (r *reader) list(q *Query, queue *inline.Queue, scored *inline.Held) error {
	if q.Shared == nil || queue.Len() <= r.cfg.Tuning.BusyAfter {
		if listed := r.listRecent(q, freeList); q.Shared == nil || listed < freeList {
			return r.listPending(q, queue, scored)
		}
	}
	// Paid once for many requests, a recent list can reach further, so that more replies fit together.
	r.listRecent(q, r.cfg.Tuning.MaxList/2)
	if err := r.listPending(q, r.pending.Queue(q.Key), nil); err != nil {
		return err
	}
	q.Shared.add(q, r.window, &r.snapshot)
	return nil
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
		// A restamped copy is listed even if it adds nothing: it may link to a far copy that another replica has applied.
		fact := held.Fact
		fact.Counts &= r.window.Holds(fact.Time) &^ held.Prior.Seen
		if fact.Counts != 0 || held.Prior.Oldest != held.Prior.Newest {
			out.Pending = snapshot.AppendEntry(out.Pending, q.Family, q.AsOf, &fact, held.Prior.Present(r.window))
		}
	}
	return err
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
	return min(max(q.Since, s.recentFloor, s.batch.Position), s.applied)
}

// listRecent lists the copies applied after a floor, which it raises where a list can't go further back.
// A laggard is seldom more than a few entries behind, so a hot key's list ends once it has enough copies.
func (r *reader) listRecent(q *Query, enough int) (listed int) {
	out := &r.snapshot
	out.Recent = out.Recent[:0]
	reach := inline.Reach{Floor: r.floorFor(q), Enough: enough, Most: r.cfg.Tuning.MaxList}
	if r.inDebt() {
		reach.Most = min(reach.Most, freeList)
	}
	for i := len(r.generations) - 1; i >= 0 && reach.Floor < r.applied; i-- {
		if r.live.refs[i] == 0 {
			continue
		}
		r.generations[i].inline.Recent(r.live.refs[i], &reach, func(fact feature.Fact, wins uint8) {
			if fact.Counts != 0 {
				present := wins & r.window.Distinct & r.window.Holds(fact.Time)
				out.Recent = snapshot.AppendEntry(out.Recent, q.Family, q.AsOf, &fact, present)
			}
		})
	}
	out.Depth = r.applied - reach.Floor
	r.chargeList(reach.Listed - freeList)
	return reach.Listed
}
