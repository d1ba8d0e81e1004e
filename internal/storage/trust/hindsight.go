package trust

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
)

// An observer may answer only after the shard has resumed. It is then too late to judge disks, but the resume can be judged:
// its founding entry must follow every entry that was applied before this process started.

// A Resume is one that this process took part in, and for which no risk was accepted.
type Resume struct {
	Shard cluster.ShardID
	Index uint64 // of its founding entry
	ID    uint64 // the Raft id that it gave this replica
	At    int64  // in Unix milliseconds
	// Oldest is the lowest incarnation that it ended. Earlier ones may be of a history that an operator has given up.
	Oldest uint64
}

type hindsight struct {
	earlier  []Reminder // what earlier processes told their observers
	resume   Resume     // the first, or zero
	recorded bool       // its loss is in the map
}

// Resumed follows the founding entry.
func (d *Disk) Resumed(r Resume) {
	if d.hindsight.resume.Index == 0 {
		d.hindsight.resume = r
	}
}

// Recall takes what an observer knew before this process told it anything.
func (f *Folder) Recall(reminders []Reminder) {
	for _, r := range reminders {
		if d := f.byShard[r.Shard]; d != nil {
			d.hindsight.earlier = append(d.hindsight.earlier, r)
		}
	}
}

// ReportShortResumes calls report for each resume that is known to have lost entries, until that has returned true.
func (f *Folder) ReportShortResumes(report func(Resume) (recorded bool)) {
	for _, d := range f.disks {
		if h := &d.hindsight; !h.recorded && h.resume.Index != 0 && slices.ContainsFunc(h.earlier, h.resume.lacks) {
			h.recorded = report(h.resume)
		}
	}
}

func (r *Resume) lacks(earlier Reminder) bool {
	return earlier.Applied >= r.Index && slices.Max(earlier.Known[:]) >= r.Oldest
}
