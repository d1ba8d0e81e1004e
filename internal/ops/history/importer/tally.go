package importer

import (
	"fmt"

	"example.com/velocity/internal/ops/history/transfer"
)

// A tally compares the exported rows that an import has read with what their notes say was written.
type tally struct {
	Read, Written transfer.Total
	Starts, Ends  int   // notes without a total, and with one
	Unpaired      int64 // the as_of of first notes, less that of the last notes which follow one
	Uncounted     bool  // some export is of a release that wrote no totals
	Selection     bool
	AsOf          int64 // of the newest export of another cluster
	LatestRow     int64 // its time
}

// tallies has those of the files with exported rows, by their place in the command.
type tallies map[int]tally

func (t *tallies) add(file int, more tally) {
	if more == (tally{}) {
		return
	} else if *t == nil {
		*t = tallies{}
	}
	more.add((*t)[file])
	(*t)[file] = more
}

func (t tallies) sum() (all tally) {
	for _, file := range t {
		all.add(file)
	}
	return all
}

// flaw leaves out the files of releases that wrote no totals. Nothing shows what they lack, and their rows would stand in for missing ones.
func (t tallies) flaw() string {
	var checked tally
	for _, file := range t {
		if file.counted() || !file.Uncounted {
			checked.add(file)
		}
	}
	flaw := checked.flaw()
	if flaw != "" && t.sum().Uncounted {
		flaw += " (an earlier release's backup must be in one file, with no other rows)"
	}
	return flaw
}

// whole reports that totals show the rows to be all those of their backups.
func (t tallies) whole() bool { return t.flaw() == "" && !t.sum().Uncounted }

// undated reports that some file has rows which its own notes don't account for. Unless all is whole, they may be any backup's.
func (t tallies) undated() bool {
	for _, file := range t {
		if file.undated() {
			return true
		}
	}
	return false
}

// latestRow leaves out the files whose notes are all this cluster's.
func (t tallies) latestRow() (latest int64) {
	for _, file := range t {
		if file.AsOf != 0 || !file.counted() && !file.Uncounted {
			latest = max(latest, file.LatestRow)
		}
	}
	return latest
}

func tallyOf(note transfer.ExportNote) tally {
	switch {
	case note.Total != nil && note.Total.Rows <= 1: // it has no other note
		return tally{Written: *note.Total, Ends: 1, Selection: note.Selection}
	case note.Total != nil:
		return tally{Written: *note.Total, Ends: 1, Unpaired: -note.AsOf, Selection: note.Selection}
	case note.Counted:
		return tally{Starts: 1, Unpaired: note.AsOf, Selection: note.Selection}
	}
	return tally{Uncounted: true}
}

func (t *tally) add(more tally) {
	t.Read.Add(more.Read)
	t.Written.Add(more.Written)
	t.Starts, t.Ends, t.Unpaired = t.Starts+more.Starts, t.Ends+more.Ends, t.Unpaired+more.Unpaired
	t.Uncounted, t.Selection = t.Uncounted || more.Uncounted, t.Selection || more.Selection
	t.AsOf, t.LatestRow = max(t.AsOf, more.AsOf), max(t.LatestRow, more.LatestRow)
}

func (t *tally) counted() bool { return t.Starts+t.Ends > 0 }

func (t *tally) undated() bool {
	switch {
	case t.Uncounted:
		return true
	case t.AsOf == 0: // it has no note, or this cluster's
		return t.Read != t.Written
	}
	return t.Starts <= t.Ends && t.Read.Rows > t.Written.Rows
}

// flaw says why the rows aren't all those of their backups, or is empty.
func (t *tally) flaw() string {
	switch {
	case t.Selection:
		return "it is a selection by --id-prefix"
	case t.Starts > t.Ends:
		return "its last row is missing, as when an export or a copy is cut short"
	case t.Read.Rows > 0 && t.Ends == 0:
		return "its first and last rows are missing, which have its export_note"
	case t.Read.Rows != t.Written.Rows:
		return fmt.Sprintf("it was written with %d rows, and %d came", t.Written.Rows, t.Read.Rows)
	case t.Read != t.Written:
		return "some of its rows are missing or changed, though their number is right"
	case t.Unpaired != 0: // a newer export begins with an older one's rows, so the totals don't show this
		return "its first and last rows don't have the notes of the same export"
	}
	return ""
}
