package trust

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// An observer may answer only after the shard has resumed. It is then too late to judge disks, but the resume can be judged:
// its founding entry must follow every entry that was applied before it.

const (
	resumesFile = "resumes"
	// mostResumes are kept of one shard.
	mostResumes = 8
)

// A Resume is one that this node took part in, and for which no risk was accepted.
type Resume struct {
	Shard cluster.ShardID `json:"shard"`
	Index uint64          `json:"index"` // of its founding entry
	ID    uint64          `json:"id"`    // the Raft id that it gave this replica
	At    int64           `json:"at_ms"`
	// Oldest is the lowest incarnation that it ended. Earlier ones may be of a history that an operator has given up.
	Oldest uint64 `json:"oldest"`
	// Document is the version of the definitions, or of the map, that the log had then.
	Document uint64 `json:"document"`
	// Short says that it is known to have lost entries.
	Short bool `json:"short,omitempty"`

	ofThisProcess bool
}

type hindsight struct {
	resumes []Resume
	file    smallfile.Value[string]
	earlier []Reminder // what earlier processes told their observers
	// since is when the process started or last took part in a resume. No resume has a later time, even if the clock has gone back.
	since int64
}

// open takes a damaged file for an empty one, since the shard's other nodes have theirs.
func (h *hindsight) open(loop host.Loop, files vfs.FS, path string, logger *slog.Logger) error {
	h.file = smallfile.Value[string]{
		Host: loop, Logger: logger, What: "the list of resumes",
		Write: func(text string) error { return smallfile.Write(files, path, []byte(text)) },
	}
	h.since = loop.Wall()
	text, err := smallfile.Read(files, path)
	if smallfile.Gone(err) {
		return nil
	} else if err != nil {
		return fmt.Errorf("neither copy of %s can be read; if that lasts, delete both: %w", path, err)
	}
	err = json.Unmarshal(text, &h.resumes)
	for _, r := range h.resumes {
		h.since = max(h.since, r.At)
	}
	return err
}

// keep judges a list of resumes, and saves it if it is new.
func (h *hindsight) keep(resumes []Resume) {
	for i, r := range resumes {
		resumes[i].Short = r.Short || slices.ContainsFunc(h.earlier, r.lacks)
	}
	if !slices.Equal(resumes, h.resumes) {
		text, _ := json.Marshal(resumes) // numbers always encode
		h.resumes = resumes
		h.file.Set(string(text))
	}
}

// Resumed follows the founding entry.
func (d *Disk) Resumed(r Resume) {
	h := &d.folder.hindsight
	h.since = max(h.since+1, r.At)
	r.At, r.ofThisProcess = h.since, true
	kept, ofShard := []Resume{r}, 1
	for _, other := range slices.Backward(h.resumes) {
		if other.Shard == r.Shard {
			ofShard++
		}
		if other.Shard != r.Shard || ofShard <= mostResumes || other.Short {
			kept = append(kept, other)
		}
	}
	slices.Reverse(kept)
	h.keep(kept)
}

// Recall takes what an observer knew before this process told it anything.
func (f *Folder) Recall(reminders []Reminder) {
	h := &f.hindsight
	h.earlier = append(h.earlier, reminders...)
	h.keep(slices.Clone(h.resumes))
}

// ReportShortResumes calls report for each resume that is known to have lost entries, until that has returned true.
func (f *Folder) ReportShortResumes(report func(Resume) (recorded bool)) {
	if h := &f.hindsight; slices.ContainsFunc(h.resumes, func(r Resume) bool { return r.Short }) {
		h.keep(slices.DeleteFunc(slices.Clone(h.resumes), func(r Resume) bool { return r.Short && report(r) }))
	}
}

func (r *Resume) lacks(told Reminder) bool {
	before := r.ofThisProcess || told.Since < r.At
	return told.Shard == r.Shard && before && told.Applied >= r.Index && slices.Max(told.Known[:]) >= r.Oldest
}
