package counts

import (
	"cmp"
	"time"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
)

// mostRecentEntries bounds the log entries that recent lists cover, whatever their age.
const mostRecentEntries = 256

// A key's lists grow with its rate, so their total cost grows with its square, and the slower a replica gets the
// longer they are. To break that circle, long lists draw on an allowance of a million entries a second.
const (
	freeList      = 32
	listEntryCost = time.Microsecond
	listCredit    = 50 * time.Millisecond
)

// mayList reports whether a pending list is short enough, and charges a long one to the allowance.
func (s *Store) mayList(entries int) bool {
	if entries > s.cfg.Tuning.MaxList {
		return false
	}
	if entries <= freeList {
		return true
	}
	r, now := &s.reader, s.cfg.Host.Now()
	if r.listsPaidAt > now+listCredit {
		return false
	}
	r.listsPaidAt = max(r.listsPaidAt, now) + time.Duration(entries)*listEntryCost
	return true
}

// listPending lists the pending copies that would add to a window.
func (s *Store) listPending(q *Query, queue *inline.Queue, scored *inline.Held) (err error) {
	r, out := &s.reader, &s.reader.snapshot
	for held := range s.pending.All(queue) {
		if held == scored {
			continue
		}
		// Going on after a miss starts all the fetches at once.
		if missed := s.refresh(held); missed != nil {
			err = cmp.Or(err, missed)
			continue
		}
		if held.Prior.Spread(s.cfg.Defs.IDMemory) {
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
func (s *Store) refresh(held *inline.Held) (err error) {
	r := &s.reader
	if held.Epoch != s.epoch {
		if r.copies, err = r.record.Probe(r.copies[:0], &held.Fact, &held.Prior, s.cfg.Defs.IDMemory); err != nil {
			return err
		}
	} else if held.Applied == s.applied {
		return nil
	}
	r.copies = s.observeLive(r.copies[:0], &r.live, &held.Fact, &held.Prior)
	held.Epoch, held.Applied = s.epoch, s.applied
	return nil
}

// listRecent lists the copies applied after a floor, which it raises where a list can't go further back.
func (s *Store) listRecent(q *Query) {
	r, out := &s.reader, &s.reader.snapshot
	floor := min(max(q.Since, s.recentFloor, s.batch.Position), s.applied)
	room := s.cfg.Tuning.MaxList
	for i := len(s.generations) - 1; i >= 0 && floor < s.applied; i-- {
		if r.live.refs[i] == 0 {
			continue
		}
		floor = s.generations[i].inline.Recent(r.live.refs[i], floor, func(fact feature.Fact, wins uint8) bool {
			if room--; room >= 0 && fact.Counts != 0 {
				present := wins & r.window.Distinct & r.window.Holds(fact.Time)
				out.Recent = snapshot.AppendEntry(out.Recent, q.Family, q.AsOf, &fact, present)
			}
			return room >= 0
		})
	}
	out.Depth = s.applied - floor
}
