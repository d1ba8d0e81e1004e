package compare

import (
	"fmt"
	"time"

	"example.com/velocity/internal/counters/audit"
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
	if r.running || began < r.dueAt || !c.eraser.Finished() {
		return
	}
	r.running = true
	open, erasures, snapshot := c.Files, c.Erasures, c.Counters.Snapshot()
	audit.Residents(c.Host, snapshot, func(result audit.Result, err error) {
		snapshot.Release()
		r.running, r.dueAt = false, began+restPerDigest*(c.Host.Now()-began)
		switch {
		case c.Files != open || c.Erasures != erasures || !c.eraser.Finished():
		case err != nil:
			open.FailNow(files.ViewsFault, err)
		case result.Differences > 0:
			c.Differences++
			c.Repair(result)
		}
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
