package compare

import (
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/vfs"
)

var errWrongResidents = fmt.Errorf("%w: resident records differ from the runs", vfs.ErrDamaged)

// residentChecks compare a replica's resident records, which no digest covers, with its runs.
type residentChecks struct {
	running bool
	dueAt   time.Duration
}

// checkResidents follows a round that has found no fault with the runs.
func (c *Comparer) checkResidents() {
	r, began := &c.residents, c.Host.Now()
	if r.running || began < r.dueAt {
		return
	}
	r.running = true
	open, snapshot := c.Files, c.Counters.Snapshot()
	confirm := c.confirming(func(result audit.Result, err error) {
		r.running = false
		switch {
		case c.Files != open || errors.Is(err, entry.ErrClosed):
		case err != nil:
			open.FailNow(files.ViewsFault, err)
		case result.Differences > 0:
			c.Differences++
			c.Repair(result)
		}
	})
	audit.Residents(c.Host, snapshot, func(result audit.Result, err error) {
		snapshot.Release()
		r.dueAt = began + restPerDigest*(c.Host.Now()-began)
		confirm(result, err)
	})
}

// Repair ends the replica's values for the differences that an audit has found. Once it can be spared, it makes its runs again
// from its log. If only resident records differ, it only opens its files again.
func (c *Comparer) Repair(found audit.Result) {
	c.Log.Error("a replica's buckets differ from a recount", "buckets", found.Differences, "samples", found.Samples)
	if c.rebuilding = true; found.Resident == found.Differences {
		c.Files.FailNow(files.ResidentsFault, errWrongResidents)
	} else {
		c.Files.FailNow(files.ViewsFault, errWrongViews)
	}
}
