package trust

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// An observer or a newer disk may turn up only after the shard has resumed. It is then too late to judge disks, but the resume
// can be judged: it is short if it stands in the place of an entry that was applied.

const resumesFile = "resumes"

// A Word is what a node tells its observers of one log.
type Word struct {
	Reminder
	History History `json:"history"`
}

// Equal reports whether two words say the same.
func (w Word) Equal(other Word) bool { return reflect.DeepEqual(w, other) }

// Undercuts reports that a later word of the same log has a resume in the place of entries that this one had applied.
func (w Word) Undercuts(later Word) bool {
	_, short := later.History.shortOf(w.History)
	return short
}

// HistoryOnly returns the word without its reminder. It then judges resumes, and no disk.
func (w Word) HistoryOnly() Word { return Word{Reminder{Shard: w.Shard}, w.History} }

type hindsight struct {
	// departed has the last histories of replicas that have left the node. A retired shard has no other.
	departed map[cluster.ShardID]History
	file     smallfile.Value[string]
	// evidence has histories that shards are known to have had.
	evidence []Word
	// recorded has the ids of short resumes that need no more reports, though their logs say nothing.
	recorded []uint64
}

// open takes a damaged file for an empty one, since the shard's other nodes have theirs.
func (h *hindsight) open(loop host.Loop, files vfs.FS, path string, logger *slog.Logger) error {
	h.departed = map[cluster.ShardID]History{}
	h.file = smallfile.Value[string]{
		Host: loop, Logger: logger, What: "the list of resumes",
		Write: func(text string) error { return smallfile.Write(files, path, []byte(text)) },
	}
	text, err := smallfile.Read(files, path)
	if smallfile.Gone(err) {
		return nil
	} else if err != nil {
		return fmt.Errorf("neither copy of %s can be read; if that lasts, delete both: %w", path, err)
	}
	return json.Unmarshal(text, &h.departed)
}

// Depart keeps the history of a replica that leaves the node, so that a late observer can still judge it.
func (d *Disk) Depart(last History) {
	if h := &d.folder.hindsight; slices.ContainsFunc(last.Resumes, last.mayBeShort) {
		h.departed[d.shard] = last
		text, _ := json.Marshal(h.departed) // numbers always encode
		h.file.Set(string(text))
	}
}

// HasDeparted reports whether any such history is kept.
func (f *Folder) HasDeparted() bool { return len(f.hindsight.departed) > 0 }

// Recall takes what an observer knew before this process told it anything.
func (f *Folder) Recall(words []Word) { f.hindsight.evidence = append(f.hindsight.evidence, words...) }

// RecallLate takes a word that comes when the log's resumes are past, so it matters only if it shows one of them to be short.
func (f *Folder) RecallLate(w Word) {
	if _, short := f.shortOf(w); short && !slices.ContainsFunc(f.hindsight.evidence, w.Equal) {
		f.Recall([]Word{w})
	}
}

// Compare takes a peer's history.
func (d *Disk) Compare(theirs History) {
	w := Word{Reminder{Shard: d.shard}, theirs}
	if _, short := d.folder.shortOf(w); short && !d.IsShort() {
		d.folder.Recall([]Word{w})
	}
}

// ShownShortBy returns the resume that a word of a shard's former node shows to be short, unless the log says so.
// It shows none if that node's own resume was the first to part from the other history.
func (f *Folder) ShownShortBy(w Word) (_ Resume, found bool) {
	d := f.byShard[w.Shard]
	ours, short := f.shortOf(w)
	if d == nil || !short {
		return Resume{}, false
	}
	theirs, left := w.History.Leaves(d.replica.History())
	return ours, !left || ours.Index <= theirs.Index
}

// IsShort reports that one of the log's resumes is known to have lost entries, and that this has yet to be recorded.
func (d *Disk) IsShort() bool {
	return slices.ContainsFunc(d.folder.hindsight.evidence, func(w Word) (short bool) {
		if w.Shard == d.shard {
			_, short = d.folder.shortOf(w)
		}
		return short
	})
}

// shortOf returns the resume that a word shows to be short, unless that is recorded.
func (f *Folder) shortOf(w Word) (_ Resume, found bool) {
	own := f.hindsight.departed[w.Shard]
	if d := f.byShard[w.Shard]; d != nil {
		own = d.replica.History()
	}
	r, found := own.shortOf(w.History)
	return r, found && !slices.Contains(f.hindsight.recorded, r.ID)
}

// ReportShortResumes calls report for each such resume, until the log says so or that has returned true.
func (f *Folder) ReportShortResumes(report func(cluster.ShardID, Resume) (recorded bool)) {
	for _, w := range f.hindsight.evidence {
		if r, short := f.shortOf(w); short && report(w.Shard, r) {
			f.hindsight.recorded = append(f.hindsight.recorded, r.ID)
		}
	}
}

// Progress returns what observers should know of the logs that are Proven. It leaves them any word that has yet to be recorded.
func (f *Folder) Progress() (progress []Word) {
	for _, d := range f.disks {
		if log, open := d.replica.SavedLog(); open && d.State() == Proven && !d.IsShort() {
			own := d.replica.History()
			progress = append(progress, Word{Reminder{Shard: d.shard, Holder: log.ID, Term: log.Term, Index: log.Index, Known: log.Held}, own})
		}
	}
	return progress
}
