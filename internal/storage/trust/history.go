package trust

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
)

// A shard that resumes from older copies of its disks issues terms, indexes and incarnations again, so none of those can tell
// its two histories apart. Each resume has a random name, which can.

// A Resume is a founding entry. That of a new shard counts as one, since two histories can both add a shard.
type Resume struct {
	Index uint64 `json:"index"`
	ID    uint64 `json:"id"` // one of the new Raft ids that it seats
	// Document is the version of the definitions, or of the map, that the log had then.
	Document uint64 `json:"document,omitempty"`
	// Accepted says that an operator has accepted what it may have lost.
	Accepted bool `json:"accepted,omitempty"`
	// By is the node whose list it is, if that took part. All its later words have the resume, whatever their From.
	By cluster.NodeID `json:"by,omitempty"`
}

// A History says which committed entries a log has: those up to Applied, by way of some resumes. Those up to From aren't listed.
type History struct {
	From    uint64   `json:"from,omitempty"`
	Resumes []Resume `json:"resumes,omitempty"`
	Applied uint64   `json:"applied"`
	// Of is the node that has the log. Only observers are told.
	Of cluster.NodeID `json:"of,omitempty"`
	// Recorded is an index up to which the log says that any resume may have lost entries.
	Recorded uint64 `json:"recorded,omitempty"`
}

// Latest returns the id of the last resume, or zero.
func (h History) Latest() uint64 {
	if len(h.Resumes) == 0 {
		return 0
	}
	return h.Resumes[len(h.Resumes)-1].ID
}

// Leaves returns the first resume in whose place another history has a different entry.
func (h History) Leaves(other History) (_ Resume, found bool) {
	for _, r := range h.Resumes {
		same := func(theirs Resume) bool { return theirs.Index == r.Index && theirs.ID == r.ID }
		wouldList := other.From < r.Index || r.By != 0 && r.By == other.Of
		if wouldList && r.Index <= other.Applied && !slices.ContainsFunc(other.Resumes, same) {
			return r, true
		}
	}
	return Resume{}, false
}

// shortOf returns the resume that has lost another history's entries, if that is news.
func (h History) shortOf(other History) (_ Resume, found bool) {
	r, found := h.Leaves(other)
	return r, found && h.mayBeShort(r)
}

// mayBeShort is false of a new shard's founding too. What that lacks, its keys' former shards have lost.
func (h History) mayBeShort(r Resume) bool { return !r.Accepted && r.Index > max(h.Recorded, 1) }
