package compare

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/replica/entry"
)

// An audit waits for no erasure, since more may never stop coming. It recounts the log with the erasures that the exact runs have had.
// A resident record may rightly differ from the runs until a later one is amended for, so such a difference must show again after that.

// amendedYetEvery is how often a second look asks whether it may begin.
const amendedYetEvery = 100 * time.Millisecond

var errMended = errors.New("the log was mended meanwhile; try again")

// Audit is audit.Check for a snapshot of this moment, which it releases. It calls read once it has read the log.
func (c *Comparer) Audit(snapshot *counters.Snapshot, asOf, closeAfter int64, read func(), done func(audit.Result, error)) {
	open, amended, confirm := c.Files, snapshot.Amended.Through(), c.confirming(done)
	begun := open.Audits.Begin(asOf, amended)
	audit.Check(c.Host, snapshot, asOf, closeAfter, func(found audit.Result, err error) {
		open.Audits.End(begun)
		snapshot.Release()
		if read(); begun.Spoilt && found.Differences > 0 {
			err = errMended
		}
		confirm(found, err)
	})
}

// confirming returns what takes the result of a check that begins now. It passes that on without the differences that an erasure explains.
func (c *Comparer) confirming(done func(audit.Result, error)) func(audit.Result, error) {
	open, amended := c.Files, c.Amended
	return func(found audit.Result, err error) {
		tombstones := c.Erasures.Through()
		if err != nil || found.Resident == 0 || found.Resident < found.Differences || tombstones == amended {
			done(found, err)
			return
		}
		var look func()
		look = func() {
			switch {
			case c.Files != open || !c.HasCounters() || c.Counters.Retired():
				done(audit.Result{}, entry.ErrClosed)
			case c.Amended < tombstones:
				c.Host.After(amendedYetEvery, look)
			default:
				c.lookAgain(found, done)
			}
		}
		look()
	}
}

// lookAgain keeps what has been found in resident records only if one of them still differs. A replica in doubt lets no difference pass.
func (c *Comparer) lookAgain(found audit.Result, done func(audit.Result, error)) {
	snapshot := c.Counters.Snapshot()
	audit.Residents(c.Host, snapshot, func(again audit.Result, err error) {
		snapshot.Release()
		if !slices.ContainsFunc(again.Samples, func(d audit.Difference) bool {
			return c.suspect || slices.ContainsFunc(found.Samples, func(first audit.Difference) bool { return first.Key == d.Key })
		}) {
			found.Differences, found.Resident, found.Samples = 0, 0, nil
		}
		done(found, err)
	})
}

// mayPassNextTime reports that an audit's error says nothing of the counts.
func mayPassNextTime(err error) bool {
	return errors.Is(err, audit.ErrExpired) || errors.Is(err, audit.ErrScratch) || errors.Is(err, errMended) || errors.Is(err, entry.ErrClosed)
}
