package counters

import (
	"maps"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A corrector resets the resident records that an erasure has changed, or in which an extreme has lost a copy.
type corrector struct {
	*core
	streamer *streamer

	suspects      *suspects
	unscrubbed    []*stream.Piece      // the batches of LoggedWithout, which are few: those that were held throughout a peer's sweep
	staleKeys     map[event.Hash]bool  // as in inline.NewUnamended
	watch         *inline.MemberSearch // may be nil
	erasedMembers inline.ErasedMembers
	// The tail is being counted anew, for these erasures.
	correctingTail bool
	tailErasures   *event.Erasures
}

// correctSuspects corrects what has been noted so far.
func (c *corrector) correctSuspects() {
	c.takeNotices()
	if len(c.suspects.keys) > 0 || c.suspects.filter != nil {
		c.correct(c.suspects, c.withUnlogged(c.stream.Pieces()), nil)
		c.suspects = newSuspects(c.budget().suspects)
	}
}

// correct resets some records to the runs' figures plus the tail, or at least its rows on their keys. What is counted meanwhile waits, and follows.
// It borrows those rows, so their memory is reused afterwards.
func (c *corrector) correct(x *suspects, tail []*stream.Piece, done func()) {
	if c.corrections++; x.filter != nil {
		c.reset(x, done)
		return
	}
	x.memory = 0 // the workers have its keys now
	correction, job := &inline.Correction{Keys: x.keys}, c.foldJob(host.Urgent, c.catalog.files())
	c.workers.Correct(c.setting, correction, done)
	var corrected inline.Corrected
	giveBack := c.held.lend()
	startJob(&c.jobs, host.Urgent, job.Base, func() (fold.Files, error) {
		return fold.Files{}, x.recount(&corrected, job, tail)
	}, func(fold.Files) {
		giveBack()
		c.workers.Give(correction, &corrected)
	})
}

// reset is correct for suspects that aren't listed. It drops their records, and replaces those that the tail touches.
func (c *corrector) reset(x *suspects, done func()) {
	afresh := &inline.Afresh{Drops: x.filter.mayHave}
	if c.correctingTail && x.tailThrough < c.tailErasures.Through() { // or the filter could take an erased member, by which a key that isn't corrected yet is flagged
		afresh.Drops = func(event.Hash) bool { return true }
	}
	tail, job, give := c.tail(), c.foldJob(host.Urgent, c.catalog.files()), c.workers.Reset(c.setting, done)
	startJob(&c.jobs, host.Urgent, job.Base, func() (none fold.Files, err error) {
		f := fold.New(job)
		defer f.Free()
		for index, rows := range stream.Rows(tail...) {
			f.Add(index, rows)
			_ = event.EachRow(rows, func(row *event.Row) error { // they have been counted
				x.noteCopy(job.Rules, row)
				return nil
			})
		}
		if err = x.noteListed(job); err == nil {
			x.unlist()
			afresh.Records, err = f.Touched(func(_, hash event.Hash) bool { return afresh.Drops(hash) })
		}
		return none, err
	}, func(fold.Files) { give(afresh) })
}

func (x *suspects) recount(corrected *inline.Corrected, job fold.Job, tail []*stream.Piece) error {
	if len(x.keys) == 0 {
		return nil
	}
	f := fold.New(job)
	defer f.Free()
	var row event.Row
	for index, rows := range stream.Rows(tail...) {
		for len(rows) > 0 {
			size, _ := row.Decode(rows) // they have been counted
			if x.touchedBy(job.Rules, &row) {
				x.noteCopy(job.Rules, &row)
				f.Add(index, rows[:size])
			}
			rows = rows[size:]
		}
	}
	err := x.noteListed(job)
	if err != nil {
		return err
	}
	wanted := map[event.Hash]runs.Table{}
	for key := range x.keys {
		wanted[key] = runs.Keys
	}
	corrected.Members = map[event.Hash][]event.Hash{}
	for _, member := range slices.SortedFunc(maps.Keys(x.members), event.Hash.Compare) {
		key := x.members[member]
		wanted[member], corrected.Members[key] = runs.Members, append(corrected.Members[key], member)
	}
	corrected.Records, err = f.Records(wanted)
	return err
}

// bytesPerDisplaced is about what a fold of the tail takes for each key on which a row displaces a copy. The row's size says nothing of that.
const bytesPerDisplaced = 512

// takeNotices learns what the judge has found.
func (c *corrector) takeNotices() {
	for _, n := range c.judge.Notices() {
		if n.Batch == nil {
			c.suspects.noteKey(n.Displaced, false)
			if n.Entry > c.stream.Position() {
				c.recent.chargeEntry(n.Entry, bytesPerDisplaced)
			}
		} else {
			c.recent.charge(n.Batch)
		}
	}
}
