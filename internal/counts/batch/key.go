package batch

import (
	"slices"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// A draft is the state of the key that a recompute is rewriting, besides its record.
type draft struct {
	horizon   *horizon
	arrivals  int
	added     stored // the copies of the ids that have changed, as far as they aren't in a page yet
	unshelved int    // copies, in added and in the record
	newest    int64
	changed   bool
	reranked  bool // some of the record's copies have moved to added
}

// rewriteKey merges a key's arrivals into its record.
func (r *run) rewriteKey(key arrivedKey) error {
	if !key.mayExist && len(key.arrivals) == 1 {
		r.writeLone(r.arrival(key.arrivals[0]))
		return nil
	}
	if err := r.openKey(key); err != nil {
		return err
	}
	if r.record.Large() || len(key.arrivals) > r.SmallLimit {
		if err := r.openLarge(); err != nil {
			return err
		}
	}
	if err := r.mergeIDs(r.sortByID(key.arrivals)); err != nil {
		return err
	}
	return r.closeKey()
}

// writeLone is the fast path for the commonest key, which is new and has one copy.
func (r *run) writeLone(a arrival) {
	family, c := r.families[a.slot()].Family, a.copy()
	c[talliedAt] = c[winsAt]
	r.out.value = append((&head{kind: kindSmall, slot: family.Slot, since: family.Since}).appendHead(r.out.value), c...)
	r.out.endInOrder(a.key(), r.forgottenAt(family, c.time()), true)
	r.skimmed(skimsPerItem / 2)
}

// openKey loads a key's record, and drops what has expired from it.
func (r *run) openKey(key arrivedKey) error {
	record, horizon := &r.record, &r.families[r.arrival(key.arrivals[0]).slot()]
	r.draft = draft{horizon: horizon, arrivals: len(key.arrivals), added: r.added[:0], newest: tally.Never}
	record.reset(&r.entries, horizon.Family, key.hash())
	if key.mayExist {
		if err := record.take(r.records.Get(record.key, record.value)); err != nil {
			return err
		}
		record.copies, r.unshelved, r.newest = record.copies.since(horizon.keepFrom)
		r.did(1)
	}
	record.slot, record.since = horizon.Family.Slot, horizon.Family.Since
	if r.Horizon >= record.correction.until {
		record.correction = correction{}
	}
	return nil
}

// sortByID tags one key's arrivals with their ids instead, and sorts them by those.
func (r *run) sortByID(arrivals []tag) []tag {
	for i := range arrivals {
		r.part.warmAhead(arrivals[i:])
		arrivals[i].rehash(r.arrival(arrivals[i]).copy().id())
		r.skimmed(4)
	}
	r.order.sortBin(arrivals, 0, &r.pacer)
	return arrivals
}

func (r *run) mergeIDs(arrivals []tag) error {
	for warmed := 0; len(arrivals) > 0; {
		if warmed <= 0 && r.record.Large() {
			warmed = min(len(arrivals), itemsWarmed)
			r.warmIDs(arrivals[:warmed])
		}
		n := r.alike(arrivals)
		if err := r.mergeID(arrivals[:n]); err != nil {
			return err
		}
		r.did(n)
		arrivals, warmed = arrivals[n:], warmed-n
	}
	return nil
}

// warmIDs loads some arrivals of a large key, and their parts of its index, into the CPU's cache, side by side.
func (r *run) warmIDs(arrivals []tag) {
	var lines prefetch.List
	var room [itemsWarmed]event.Hash
	parts := room[:0]
	r.part.prefetch(&lines, arrivals)
	for _, t := range arrivals {
		if part, found := r.record.partFor(t.hash()); found && (len(parts) == 0 || part != parts[len(parts)-1]) {
			parts = append(parts, part)
			r.base.Prefetch(&lines, part)
		}
	}
	lines.Issue()
	for _, part := range parts {
		r.base.PrefetchSlot(&lines, part)
	}
	lines.Issue()
}

// mergeID adds the arrivals of one id to the key.
func (r *run) mergeID(arrivals []tag) error {
	first := r.arrival(arrivals[0])
	had, page, err := r.record.idCopies(first.copy().id())
	if err != nil {
		return err
	}
	if len(had) > 0 || len(arrivals) > 1 {
		r.mergeRepeats(arrivals, had, page)
	} else {
		r.added, r.unshelved = append(r.added, first.copy()...), r.unshelved+1
		r.newest, r.changed = max(r.newest, first.copy().time()), true
		if r.record.Large() {
			r.large.count(first.copy(), first.index(), r.horizon)
		}
	}
	if len(r.added) >= pageCopies*r.SmallLimit*operandsAt && r.record.Large() {
		r.shelve(r.added)
		r.added = r.added[:0]
	}
	return nil
}

// mergeRepeats chooses the winners of an id with several copies, which take the place of those that it had.
func (r *run) mergeRepeats(arrivals []tag, had stored, page uint32) {
	r.candidates = appendCandidates(r.candidates[:0], had, r.horizon.keepFrom)
	for _, t := range arrivals {
		a := r.arrival(t)
		r.candidates = append(r.candidates, candidate{index: a.index(), order: 1 + t.item})
		a.copy().decode(&r.candidates[len(r.candidates)-1].Copy)
	}
	copies := sortCopies(r.candidates)
	if !slices.ContainsFunc(copies, func(c candidate) bool { return c.order != 0 }) {
		return
	}
	r.forget(had, page)
	r.chooseWinners(copies)
	if r.record.Large() {
		r.large.recount(copies, r.horizon)
	}
	if len(copies) > r.SmallLimit {
		copies = thin(copies, r.Defs.IDMemory)
	}
	for i := range copies {
		r.added = appendCopy(r.added, &copies[i].Fact, copies[i].Wins)
	}
	r.unshelved, r.newest, r.changed = r.unshelved+len(copies), max(r.newest, copies[len(copies)-1].Time), true
}

// forget takes an id's copies out of the record, or its slot out of the index. A page never changes.
func (r *run) forget(had stored, page uint32) {
	if len(had) == 0 {
		return
	}
	if page != inRecord {
		r.large.edit(had.id(), dropSlot, page)
		return
	}
	for c := had; len(c) > 0; c = c.rest() {
		r.unshelved--
	}
	from, to := r.record.copies.find(had.id())
	r.record.copies, r.reranked = slices.Delete(r.record.copies, from, to), true
}

func (r *run) closeKey() error {
	record := &r.record
	if !r.changed {
		return nil
	}
	if !record.Large() && r.unshelved > r.SmallLimit {
		if err := r.openLarge(); err != nil {
			return err
		}
	}
	if record.Large() {
		return r.closeLarge()
	}
	r.out.value = record.appendHead(r.out.value)
	copiesAt, tallied := len(r.out.value), len(record.copies)
	if r.reranked {
		tallied = 0
	}
	r.out.value = append(append(r.out.value, record.copies...), r.added...)
	stored(r.out.value[copiesAt:]).tally(tallied, &r.horizon.Window)
	r.out.endInOrder(record.key, r.forgottenAt(record.family, r.newest), false)
	return nil
}
