package copying

import (
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/shardlog"
)

// Nearly all of a large copy is the log's segments, and any replica's have the same entries. So a second peer sends its oldest ones
// while the lender sends its newest, until they meet. The quicker of the two so sends more. All other files are the lender's.

// helpersFolder is in the lender's.
const helpersFolder = "helper"

// A helper gathers the second peer's segments.
type helper struct {
	source
	lender *source
	peers  func() []cluster.NodeID // those that might help

	peer    cluster.NodeID // whose files it has, or zero
	restsTo time.Duration
	done    bool

	latest *round // that has started, or nil
	reach  int    // it has, or is to get, so many of that one's files
	erased uint64 // the tombstones that its files may have been swept for, also by a leader from which the peer had them
}

func (h *helper) tick(now time.Duration) {
	switch {
	case h.from != 0 && now-h.heardAt > leastPatience && h.jobs == 0:
		h.rest()
	case h.from != 0:
		h.askAgain(now)
	case h.done || now < h.restsTo:
	case h.lender.round != nil && h.lender.round.lacksSegments():
		if peers := h.peers(); slices.Contains(peers, h.peer) {
			h.turnTo(h.peer)
		} else if len(peers) > 0 && h.reach == 0 {
			h.peer = peers[0]
			h.turnTo(h.peer)
		}
	}
}

// rest keeps the files up to the first that isn't whole, and leaves the others to the lender.
func (h *helper) rest() {
	h.leaveLender()
	h.restsTo = h.Host.Now() + restFor
	if h.latest != nil {
		unfinished, _ := h.latest.unfinishedFiles()
		h.reach = min(h.reach, unfinished)
	}
}

// forget gives up all that it has gathered.
func (h *helper) forget() {
	h.leaveLender()
	h.peer, h.done, h.latest, h.reach = 0, false, nil, 0
}

func (h *helper) plan(c *files.Copy) (order []int) {
	h.latest, h.reach = nil, 0 // the round removes any files that the peer has replaced
	c.Dir = filepath.Join(h.open.CopyDir(h.lender.from), helpersFolder)
	for i := range c.Log.Segments() {
		order = append(order, i)
	}
	return order
}

func (h *helper) started(r *round) bool {
	h.latest, h.erased = r, max(r.files.Runs.Amended(), uint64(h.Node.Map().Erased.Count))
	for i := range r.segments {
		if r.state[i] == whole {
			h.reach = i + 1
		}
	}
	return true
}

// spares all from the first file whose entries come from the lender. It goes past none that it lacks.
func (h *helper) spares(r *round, file int) bool {
	if file == h.reach && h.lender.round != nil && !h.lender.round.hasAskedFor(r.files.Log.Span(file)) {
		h.reach++
	}
	return file >= h.reach
}

func (h *helper) completed(*round) {
	h.done = h.lender.round != nil // or else it may have stopped early
	h.leaveLender()
}

func (h *helper) refused(reason)  { h.rest() }
func (h *helper) failedFile(bool) { h.rest() }

// covers reports that some entries are in the files that it has, or is to get.
func (h *helper) covers(s shardlog.Span) bool {
	return h.reach > 0 && h.latest.files.Log.Span(0).From <= s.From && s.To <= h.latest.files.Log.Span(h.reach-1).To
}

// mayBeOutdated reports that there has been an election since its files were listed. An accepted risk may have replaced their entries.
func (h *helper) mayBeOutdated(lenders *files.Copy) bool {
	return h.latest.files.Log.State().Term < lenders.Log.State().Term
}

// isAheadOf reports that its files may have been pruned as of a later time than a lender's loan, or lack identifiers which that one's runs still count.
func (h *helper) isAheadOf(lenders *files.Copy) bool {
	own, theirs := h.latest.files.Log.State(), lenders.Log.State()
	return h.erased > lenders.Runs.Amended() || own.Commit > theirs.Commit || own.Term > theirs.Term
}

// splice puts its files in the place of some of a lender's, from i to before j. It reports false if they don't have the same entries.
func (h *helper) splice(lenders *files.Copy, i, j int) bool {
	lenders.Swept = erasure.LesserRecord(lenders.Swept, h.latest.files.Swept)
	return lenders.Splice(i, j, h.latest.files)
}
