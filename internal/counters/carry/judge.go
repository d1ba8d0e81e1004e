package carry

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// No copy that a key's earlier shard has is dated more than giverLags after the feature's keys last moved.
const giverLags = feature.Hour

// A judge decides on one key after another.
type judge struct {
	*Stretch
	named      map[event.Hash]bool
	records    *runs.Reader
	stored     *record.Paged // the key's record
	editor     record.Editor
	ranked     []rankedCopy // scratch
	candidates []candidate  // likewise
	ties       []tie
	needsMore  bool // than it did when this was last cleared
}

type rankedCopy struct {
	*keyedCopy
	claim feature.Claim
}

// A candidate is the copy that stands for an event of the stretch.
type candidate struct {
	*keyedCopy
	entry record.Entry
	// loggedAgain says that an equal copy follows the stretch, and will be judged in its place.
	loggedAgain bool
	willBound   bool // in a max or a min, so that worse events may be let go for it
}

func (j *judge) judgeKey(copies []keyedCopy) error {
	stored, err := j.records.Record(runs.Keys, copies[0].Key)
	if err != nil {
		return err
	}
	j.stored = j.editor.Page(stored, copies[0].Shape, j.Horizon)
	eachID(copies, j.noteBounds)
	eachID(copies, j.noteStale)
	for j.needsMore = true; j.needsMore; { // what one feature needs may have to be hidden from another
		j.needsMore = false
		for _, f := range copies[0].Shape.Group.Features {
			j.judgeFeature(f, copies)
		}
	}
	return nil
}

func eachID(copies []keyedCopy, visit func([]keyedCopy)) {
	for len(copies) > 0 {
		ofID := leading(copies, func(c *keyedCopy) event.Hash { return c.id })
		visit(ofID)
		copies = copies[len(ofID):]
	}
}

// eachEvent takes the copies of one id on one key, which are those of one event unless some lie far apart.
func (j *judge) eachEvent(f *feature.Feature, copies []keyedCopy, visit func([]rankedCopy, feature.Extent)) {
	j.ranked = j.ranked[:0]
	for i := range copies {
		if c := &copies[i]; c.Features>>f.Bit&1 != 0 {
			j.ranked = append(j.ranked, rankedCopy{c, c.Claim(f)})
		}
	}
	slices.SortFunc(j.ranked, func(a, b rankedCopy) int { return cmp.Compare(a.row, b.row) })
	for ranked, extent := range feature.EventsOf(f, j.ranked, func(c rankedCopy) feature.Claim { return c.claim }) {
		visit(ranked, extent)
	}
}

// judgeFeature keeps the best of the stretch's events, and the next for as long as a correction could make that the best unnoticed.
func (j *judge) judgeFeature(f *feature.Feature, copies []keyedCopy) {
	j.candidates = j.candidates[:0]
	eachID(copies, func(ofID []keyedCopy) {
		j.eachEvent(f, ofID, func(ranked []rankedCopy, extent feature.Extent) {
			j.judgeEvent(f, ranked, extent)
			j.judgeLosers(f, ranked)
		})
	})
	slices.SortStableFunc(j.candidates, func(a, b candidate) int {
		return cmp.Or(record.Order(f, a.entry, b.entry), compareBools(b.bounds, a.bounds))
	})
	for i, c := range j.candidates {
		if j.isOutdone(f, c.keyedCopy) {
			return
		} else if !c.loggedAgain {
			j.need(c.keyedCopy)
		}
		if (f.Kind != feature.LastSeen || i > 0) && (f.Carried == nil || c.willBound) {
			return
		}
	}
}

func compareBools(a, b bool) int {
	if a == b {
		return 0
	} else if a {
		return 1
	}
	return -1
}

func (j *judge) isNeeded(c *keyedCopy) bool { return j.rows[c.row].Groups&(1<<c.Shape.Group.Slot) != 0 }

func (j *judge) need(c *keyedCopy) {
	j.needsMore = j.needsMore || !j.isNeeded(c)
	j.rows[c.row].Groups |= 1 << c.Shape.Group.Slot
}

// judgeEvent makes the copy that counts a candidate, and keeps those without which another would count in its place.
func (j *judge) judgeEvent(f *feature.Feature, ranked []rankedCopy, extent feature.Extent) {
	isLong := extent.Last-extent.First > f.IDMemory // so the copies between hold it together
	if winner := ranked[0].Time; isLong {
		distance := func(c rankedCopy) int64 { return max(c.Time-winner, winner-c.Time) }
		slices.SortStableFunc(ranked, func(a, b rankedCopy) int { return cmp.Compare(distance(a), distance(b)) })
	}
	for start := 0; start == 0 || isLong && start < len(ranked); start = equalAt(ranked, start) {
		end := equalAt(ranked, start)
		equal, losers := ranked[start:end], ranked[end:]
		own, loggedAgain := j.pick(f, equal)
		if own != nil && start == 0 {
			j.candidates = append(j.candidates, candidate{own, entryOf(f, own), loggedAgain, j.willBound(own, equal, losers)})
		}
		isNeeded := func(c rankedCopy) bool { return j.isNeeded(c.keyedCopy) }
		if !slices.ContainsFunc(equal, isNeeded) && slices.ContainsFunc(losers, isNeeded) { // as one may be for another feature
			j.need(cmp.Or(own, equal[0].keyedCopy))
		} else if own != nil && !loggedAgain && (lastIndex(losers) > lastIndex(equal) || j.named[own.id] && !own.carried) {
			j.need(own) // of an id that has names, the tiers of release 0.6 may not list the last copy
		}
	}
}

// judgeLosers keeps those of an event's displaced copies that would be the key's extreme, so that the winner follows them for good.
// That is only for a copy that may come back without its winner, from a backup, a standby that lags, or a shard that had the key before.
// So it has been carried, or was the winner for a while. A tip is neither, and a card that always tips keeps no more rows for that.
func (j *judge) judgeLosers(f *feature.Feature, ranked []rankedCopy) {
	winners := ranked[:equalAt(ranked, 0)]
	wonIn := slices.MinFunc(winners, func(a, b rankedCopy) int { return cmp.Compare(a.index, b.index) }).index
	for start := len(winners); start < len(ranked) && f.CarriedOf == nil; start = equalAt(ranked, start) {
		equal := ranked[start:equalAt(ranked, start)]
		own, loggedAgain := j.pick(f, equal)
		if loggedAgain && own.carried { // a later copy that wasn't carried would pass for a tip
			loggedAgain = slices.ContainsFunc(equal, func(c rankedCopy) bool { return c.index > j.through && c.carried })
		}
		if own == nil || loggedAgain || !own.carried && own.index >= wonIn && own.Time > f.FilledAt+giverLags {
			continue
		}
		if record.Order(f, entryOf(f, own), entryOf(f, ranked[0].keyedCopy)) < 0 && !j.isOutdone(f, own) {
			j.need(own)
		}
	}
}

// lastIndex returns the entry of the last of some copies to expire.
func lastIndex(copies []rankedCopy) (last uint64) {
	for _, c := range copies {
		last = max(last, c.index)
	}
	return last
}

// equalAt returns where the copies that equal one end.
func equalAt(ranked []rankedCopy, start int) int {
	end := start + 1
	for end < len(ranked) && ranked[end].claim == ranked[start].claim {
		end++
	}
	return end
}

// pick returns one of some equal copies that is in the stretch, or nil, and reports whether a later one can stand for it.
// In a max or a min that one must bound as much, since the stretch's other events are let go for it.
func (j *judge) pick(f *feature.Feature, equal []rankedCopy) (own *keyedCopy, loggedAgain bool) {
	for _, c := range equal {
		if own != nil && own.isReliedOnBy(f) {
			break
		}
		if j.has(c.index) && (own == nil || c.isReliedOnBy(f) || c.Firm && !own.Firm || c.bounds && !own.bounds || c.carried && !own.carried) {
			own = c.keyedCopy
		}
	}
	if own != nil && own.isReliedOnBy(f) { // only such a copy shows a later correction for what it is
		return own, slices.ContainsFunc(equal, func(c rankedCopy) bool { return c.index > j.through && c.isReliedOnBy(f) })
	}
	return own, own != nil && slices.ContainsFunc(equal, func(c rankedCopy) bool {
		return c.index > j.through && (c.bounds || f.Carried == nil && f.CarriedOf == nil || j.isCorrected(own))
	})
}

func entryOf(f *feature.Feature, c *keyedCopy) (entry record.Entry) {
	var e record.Edit
	e.Set(&c.Change)
	e.Features = 1 << f.Bit
	c.Shape.EachEntry(&e, func(_ uint8, own record.Entry) { entry = own })
	return entry
}

// isOutdone reports that the log has other events which will always do in a copy's place.
func (j *judge) isOutdone(f *feature.Feature, c *keyedCopy) bool {
	entry, all := entryOf(f, c), j.editor.Shortlist(j.stored, f.Bit, c.Time, j.Horizon).Best()
	order := func(entries []record.Entry, n int) int { // of the nth best against the copy
		if n >= len(entries) {
			return 1
		}
		return record.Order(f, entries[n], entry)
	}
	switch {
	case f.Kind == feature.LastSeen:
		// A copy can move the last event back by an id memory. And the reply to it needs the one before, while it can be sent again.
		return order(all, 1) < 0 || order(all, 0) < 0 && all[0].Value-entry.Value > f.IDMemory &&
			(!f.ExcludeCurrent || all[0].Value < j.Horizon-j.Rules.Defs.Reach())
	case f.Carried == nil:
		return order(all, 0) < 0
	}
	// Any later amount may be lowered, but the value is flagged if it then falls below the bound.
	bound := order(j.editor.Shortlist(j.stored, f.Carried.Bit, c.Time, j.Horizon).Best(), 0)
	return bound < 0 && order(all, 0) < 0 || bound <= 0 && !c.carried && order(all, 1) <= 0
}
