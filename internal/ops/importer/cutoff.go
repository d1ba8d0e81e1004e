package importer

import (
	"errors"

	"example.com/velocity/internal/ops/transfer"
)

var errPartOfAnExport = errors.New("the export lacks some of its rows, as when a copy is cut short or its export_note is left out; " +
	"give all of it, or pass --ignore export_note to count only these")

// checkAllRows refuses a number of exported rows that isn't what their notes say was written.
func (t tally) checkAllRows(rows int64) error {
	if t.Starts > t.Ends || rows < t.Written.Rows || rows > t.Written.Rows && !t.Uncounted {
		return errPartOfAnExport
	}
	return nil
}

// A cutoff says how far scanned rows have all the events that had arrived. An export may have some that came later:
// those that came while it was written, and with --until the late ones.
type cutoff struct {
	noted     int64 // the latest that a note gives
	unbounded bool  // a selection of release 0.6 doesn't say where it ends
	latestRow int64
}

func cutoffOf(note *transfer.ExportNote) cutoff {
	switch {
	case note.Counted && note.Total == nil: // its last note follows
		return cutoff{}
	case note.WholeUntil != 0:
		return cutoff{noted: note.WholeUntil}
	case note.Selection:
		return cutoff{unbounded: true}
	}
	return cutoff{noted: note.AsOf}
}

func (c *cutoff) add(more cutoff) {
	*c = cutoff{max(c.noted, more.noted), c.unbounded || more.unbounded, max(c.latestRow, more.latestRow)}
}

// end returns zero if nothing bounds the rows.
func (c *cutoff) end() int64 {
	if c.unbounded {
		return max(c.noted, c.latestRow)
	}
	return c.noted
}
