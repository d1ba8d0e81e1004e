package counters

import (
	"cmp"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// SetRules takes new definitions or erasures. unamended are the erasures that the runs haven't been amended for, or nil.
// With newErasures, the rows that the runs lack are counted anew, since the stream will see them without the identifiers.
func (c *corrector) SetRules(rules *record.Rules, unamended *event.Erasures, newErasures bool) {
	if unamended == nil {
		c.erasedMembers = inline.ErasedMembers{}
	} else {
		c.level()
	}
	c.change(func(next *inline.Setting) {
		next.Rules, next.Unamended = rules, inline.NewUnamended(unamended, c.erasedMembers, c.staleKeys, rules.Defs)
	})
	if !newErasures {
		return
	}
	c.tailErasures = unamended
	if !c.correctingTail {
		c.correctingTail, c.streamer.holds = true, c.streamer.holds+1
		c.correctTail(0)
	}
}

// correctTail counts the rows that the runs lack anew, for the tombstones from a position on. Any that come meanwhile share
// the next round.
func (c *corrector) correctTail(from int) {
	tail, erased, added := append(c.tail(), c.unscrubbed...), newSuspects(c.budget().erased), c.tailErasures.From(from)
	erased.tailThrough = added.Through()
	notice, pace := erased.noteErased(c.setting.Rules, added, c.setting.Horizon), host.InSteps(c.jobs.pace(host.Pressing))
	ended := func() {
		if c.tailErasures.Through() > added.Through() {
			c.correctTail(added.Through())
		} else {
			c.correctingTail, c.streamer.holds = false, c.streamer.holds-1
			c.schedule() // before the next tombstones hold the stream again
		}
	}
	job, atStake := c.foldJob(host.Pressing, c.catalog.files()), c.atStake(added)
	startJob(&c.jobs, host.Pressing, job.Base, func() (none fold.Files, _ error) {
		for _, rows := range stream.Rows(tail...) {
			notice(rows)
			if err := pace(rows); err != nil {
				return none, err
			}
		}
		return none, eachRival(job, tail, atStake, notice)
	}, func(fold.Files) {
		if len(erased.keys) == 0 && erased.filter == nil {
			ended()
			return
		}
		// A step that is under way goes by the former rules, so its rows must stay as they were counted.
		c.streamer.afterStep(func() { c.prepareBatching(erased, func(g *batching) { g.correct(ended) }) })
	})
}

// HoldsStream reports that the stream waits while its rows are corrected for new erasures. More of those would prolong that.
func (c *corrector) HoldsStream() bool { return c.correctingTail }

// atStake returns a test that passes at least the rows on the keys from which some erasures take a member, or nil if there are none.
// Any thread may call that.
func (c *corrector) atStake(added *event.Erasures) func(*event.Row) bool {
	found, rules := c.erasedMembers, c.setting.Rules.Unerased()
	switch {
	case found.Through < added.Through():
		return func(*event.Row) bool { return true }
	case found.IsEmpty():
		return nil
	}
	return func(row *event.Row) bool {
		for m := row.Groups; m != 0; m &= m - 1 {
			if shape := rules.InSlot(m.First()); shape != nil && shape.OfMembers() != 0 {
				if _, key := rules.Key(m.First(), &row.Event); found.Has(key) { // it lists a key under each hash that it has had
					return true
				}
			}
		}
		return false
	}
}

// eachRival visits the copies in a job's base that compete with some of the tail's rows in a distinct count or a same.
// If one of those loses its member, the row may count in its place, though it has no erased identifier itself. It blocks.
func eachRival(job fold.Job, tail []*stream.Piece, atStake func(*event.Row) bool, visit func(rows []byte)) error {
	if atStake == nil {
		return nil
	}
	var sought []ids.Sought
	var changes []record.Change
	lookUp := func() error {
		found, err := job.Base.IDs.Copies(job.Log, sought)
		for i := range found {
			for _, c := range found[i].Copies {
				visit(c.Row)
			}
		}
		sought = sought[:0]
		return cmp.Or(err, job.Pace())
	}
	take := func(row *event.Row) error {
		if !atStake(row) {
			return nil
		}
		var names []ids.Names
		changes = job.Rules.Unerased().AppendChanges(changes[:0], row) // an erasure alters no name
		for i := range changes {
			if c := &changes[i]; c.Claimed()&c.Shape.OfMembers() != 0 {
				names = append(names, ids.NamesNear(&row.Event, c))
			}
		}
		if names != nil {
			sought = append(sought, ids.SoughtNear(row.Event.Copy.ID(), names...))
		}
		if len(sought) < idsUnpaced {
			return nil
		}
		return lookUp()
	}
	pace := host.InSteps(job.Pace)
	for _, rows := range stream.Rows(tail...) {
		if err := cmp.Or(event.EachRow(rows, take), pace(rows)); err != nil {
			return err
		}
	}
	return lookUp()
}

// Narrow takes what a search of the log has found. It reports false while rows that the log may never have are still being counted anew.
func (c *corrector) Narrow(found inline.ErasedMembers) bool {
	if c.correctingTail {
		return false
	}
	if pending := c.setting.Unamended; pending != nil && found.Through > c.erasedMembers.Through {
		c.erasedMembers = found
		c.SetRules(c.setting.Rules, pending.Erasures, false)
	}
	return true
}

// FlagsEveryKey reports that so many erasures await Narrow that no key in use has a distinct count.
func (c *corrector) FlagsEveryKey() bool { return c.setting.Unamended.FlagsEveryKey() }

// Watch shows a search all the rows that are counted from now on, or with nil no longer. It returns those so far that the runs lack.
func (c *corrector) Watch(search *inline.MemberSearch) (tail [][]byte) {
	c.watch = search
	if search == nil {
		return nil
	}
	for _, rows := range stream.Rows(append(c.tail(), c.unscrubbed...)...) {
		tail = append(tail, rows)
	}
	return tail
}

// Foreseen takes what a search has found in all the rows that were ever counted, for the erasures that SetRules is about to bring.
func (c *corrector) Foreseen(found inline.ErasedMembers) { c.erasedMembers = found }

// LoggedWithout is Logged for a batch whose entry has other rows, without some identifiers whose erasure SetRules has yet to bring.
// The runs follow the log. So no amendment can find what the batch added to the resident records, and SetRules must.
func (c *corrector) LoggedWithout(b *Batch, index uint64, rows []byte) {
	if c.retired {
		return
	}
	c.level()
	c.recent.logged(b, index) // but not its chunk, which must never be reused
	c.stream.Add(index, rows, b.count, b.HeldAt, nil)
	c.unscrubbed = append(c.unscrubbed, stream.NewPiece(0, b.Rows))
}
