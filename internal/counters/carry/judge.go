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
	named     map[event.Hash]bool
	records   *runs.Reader
	stored    *record.Paged // the key's record
	editor    record.Editor
	ranked    []rankedCopy // scratch
	needsMore bool         // than it did when this was last cleared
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
}

func (j *judge) judgeKey(copies []keyedCopy) error {
	stored, err := j.records.Record(runs.Keys, copies[0].Key)
	if err != nil {
		return err
	}
	j.stored = j.editor.Page(stored, copies[0].Shape, j.Horizon)
	for j.needsMore = true; j.needsMore; { // what one feature needs may have to be hidden from another
		j.needsMore = false
		for _, f := range copies[0].Shape.Group.Features {
			if f.CarriedOf == nil {
				j.judgeFeature(f, copies)
			}
		}
	}
	return nil
}

func (j *judge) judgeFeature(f *feature.Feature, copies []keyedCopy) {
	var best candidate
	for rest := copies; len(rest) > 0; {
		ofID := leading(rest, func(c *keyedCopy) event.Hash { return c.id })
		j.judgeID(f, ofID, &best)
		rest = rest[len(ofID):]
	}
	if best.keyedCopy != nil && !best.loggedAgain && !j.isOutdone(f, &best) {
		j.need(best.keyedCopy)
	}
}

func (j *judge) isNeeded(c *keyedCopy) bool { return j.rows[c.row].Groups&(1<<c.Shape.Group.Slot) != 0 }

func (j *judge) need(c *keyedCopy) {
	j.needsMore = j.needsMore || !j.isNeeded(c)
	j.rows[c.row].Groups |= 1 << c.Shape.Group.Slot
}

// judgeID takes the copies of one id on one key, which are those of one event unless some lie far apart.
func (j *judge) judgeID(f *feature.Feature, copies []keyedCopy, best *candidate) {
	j.ranked = j.ranked[:0]
	for i := range copies {
		if c := &copies[i]; c.Features>>f.Bit&1 != 0 {
			j.ranked = append(j.ranked, rankedCopy{c, c.Claim(f)})
		}
	}
	slices.SortFunc(j.ranked, func(a, b rankedCopy) int { return cmp.Compare(a.row, b.row) })
	for ranked, extent := range feature.EventsOf(f, j.ranked, func(c rankedCopy) feature.Claim { return c.claim }) {
		j.judgeEvent(f, ranked, extent, best)
		j.judgeLosers(f, ranked)
	}
}

// judgeEvent has the copy that counts challenge the best, and keeps those without which another would count in its place.
func (j *judge) judgeEvent(f *feature.Feature, ranked []rankedCopy, extent feature.Extent, best *candidate) {
	isLong := extent.Last-extent.First > f.IDMemory // so the copies between hold it together
	if winner := ranked[0].Time; isLong {
		distance := func(c rankedCopy) int64 { return max(c.Time-winner, winner-c.Time) }
		slices.SortStableFunc(ranked, func(a, b rankedCopy) int { return cmp.Compare(distance(a), distance(b)) })
	}
	for start := 0; start == 0 || isLong && start < len(ranked); start = equalAt(ranked, start) {
		end := equalAt(ranked, start)
		equal, losers := ranked[start:end], ranked[end:]
		own, loggedAgain := j.pick(equal)
		if own != nil && start == 0 {
			challenge(f, best, own, loggedAgain)
		}
		if j.mustFollow(equal, losers) {
			j.need(cmp.Or(own, equal[0].keyedCopy))
		} else if own != nil && !loggedAgain && (lastIndex(losers) > lastIndex(equal) || j.named[own.id] && !own.carried) {
			j.need(own) // the tiers list only some copies of an id that has names
		}
	}
}

// judgeLosers keeps those of an event's displaced copies that would be the key's extreme, so that the winner follows them for good.
// A shard that had the key before may not have heard of the winner. It goes on carrying such a copy, also into backups, and may get the key back.
func (j *judge) judgeLosers(f *feature.Feature, ranked []rankedCopy) {
	for start := equalAt(ranked, 0); start < len(ranked); start = equalAt(ranked, start) {
		own, loggedAgain := j.pick(ranked[start:equalAt(ranked, start)])
		if own == nil || loggedAgain || own.Time > f.FilledAt+giverLags {
			continue
		}
		var best candidate
		challenge(f, &best, ranked[0].keyedCopy, false)
		if challenge(f, &best, own, false); best.keyedCopy == own && !j.isOutdone(f, &best) {
			j.need(own)
		}
	}
}

// mustFollow reports whether some equal copies beat one that is being carried, as it may be for another feature.
// So they must if it has been carried and they haven't, since the feature's Carried counts it until then.
func (j *judge) mustFollow(equal, losers []rankedCopy) bool {
	isNeeded := func(c rankedCopy) bool { return j.isNeeded(c.keyedCopy) }
	isCarried := func(c rankedCopy) bool { return c.carried }
	return !slices.ContainsFunc(equal, isNeeded) &&
		(slices.ContainsFunc(losers, isNeeded) || slices.ContainsFunc(losers, isCarried) && !slices.ContainsFunc(equal, isCarried))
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
// A carried copy is worth more than another, since the feature's Carried counts it.
func (j *judge) pick(equal []rankedCopy) (own *keyedCopy, loggedAgain bool) {
	for _, c := range equal {
		if j.has(c.index) && (own == nil || c.carried && !own.carried) {
			own = c.keyedCopy
		}
	}
	return own, own != nil && slices.ContainsFunc(equal, func(c rankedCopy) bool { return c.index > j.through && (c.carried || !own.carried) })
}

func challenge(f *feature.Feature, best *candidate, c *keyedCopy, loggedAgain bool) {
	var e record.Edit
	e.Set(&c.Change)
	e.Features = 1 << f.Bit
	c.Shape.EachEntry(&e, func(_ uint8, entry record.Entry) {
		if order := record.Order(f, entry, best.entry); best.keyedCopy == nil || order < 0 || order == 0 && c.carried && !best.carried {
			*best = candidate{c, entry, loggedAgain}
		}
	})
}

// isOutdone reports that the log has another event which will always do in a candidate's place.
func (j *judge) isOutdone(f *feature.Feature, c *candidate) bool {
	all := j.editor.Shortlist(j.stored, f.Bit, c.Time, j.Horizon).Best()
	beats := func(entries []record.Entry, n int) bool {
		return n < len(entries) && record.Order(f, entries[n], c.entry) < 0
	}
	switch {
	case f.Kind == feature.LastSeen && f.ExcludeCurrent: // the reply to the last event needs the one before, while it can be sent again
		return beats(all, 1) || beats(all, 0) && all[0].Value < j.Horizon-j.Rules.Defs.Reach()
	case f.Carried == nil: // a live copy may make a later event earlier, but never as early as this one
		return beats(all, 0)
	}
	// A live copy may lower any later amount, so only one that has been carried is sure to stay.
	carried := j.editor.Shortlist(j.stored, f.Carried.Bit, c.Time, j.Horizon).Best()
	if len(carried) == 0 || len(all) == 0 || record.Order(f, carried[0], all[0]) < 0 { // an import has displaced that one
		return false
	}
	return beats(carried, 0) || carried[0].Value == c.entry.Value && !c.carried
}
