package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

// A knownCopy is what is known of one copy of an event.
type knownCopy struct {
	sent, acknowledged time.Duration
	earliest, latest   int64 // its time, which is uncertain if the reply with its stamp was lost
	rank               int64
	withdraws          bool // then it has no amount or member
	amount             int64
	member             string
	losses             losses
	loss               loss // the first of those that takes it off this counter, if erased
	erased             bool
}

// A counter holds the copies that one feature would count on one key, or that would withdraw from it, by event id.
type counter map[string][]knownCopy

type counterName struct {
	feature *rules.Feature
	key     string
}

// A ledger holds every counter.
type ledger map[counterName]counter

// add enters a copy on each counter that would count it, or that it would withdraw from.
func (l ledger) add(set *rules.Set, e *record.Event, c knownCopy) {
	for _, f := range set.Features {
		if !f.Counts(e.Type, e.Fields) && !f.Withdraws(e.Type, e.Fields) {
			continue
		}
		key, _ := f.Key(e.Fields)
		name := counterName{f, key}
		if l[name] == nil {
			l[name] = counter{}
		}
		l[name][e.ID] = append(l[name][e.ID], c.on(f, e))
	}
}

func (c knownCopy) on(f *rules.Feature, e *record.Event) knownCopy {
	c.rank, c.withdraws = f.Rank(e.Fields), f.Withdraws(e.Type, e.Fields)
	if c.withdraws {
		c.loss, c.erased = c.losses.on(&rules.Feature{By: f.By})
		return c
	}
	c.amount, c.member = f.Amount(e.Fields), e.Fields[f.Member()]
	c.loss, c.erased = c.losses.on(f)
	return c
}

// outranks reports that both copies surely have the same time, and that this one wins by its revision.
func (c knownCopy) outranks(other knownCopy) bool {
	return c.rank < other.rank && c.earliest == other.latest && c.latest == other.earliest
}

func (c knownCopy) mayBeGone(at time.Duration) bool { return c.erased && c.loss.from <= at }

// A judgement adds up the events that a value may rest on.
type judgement interface {
	// add takes one id, which contributes as one of its copies or, unless certain, as none. It may overwrite the copies.
	add(copies []knownCopy, certain bool)
	// allows takes nil for a value that says that there is no event.
	allows(value *int64) bool
	fmt.Stringer // says what it allows
}

// judge returns what op may be given for f, if it must count what was acknowledged before cutoff.
func (l ledger) judge(f *rules.Feature, op *record.Op, cutoff time.Duration) judgement {
	key, _ := f.Key(op.Fields)
	copiesByID := l[counterName{f, key}]
	own := ownCopies(copiesByID[op.ID], f, op)
	scored := op.IsWrite() && f.Counts(op.Type, op.Fields)
	windowStart := f.WindowStart(op.AsOf)
	var t judgement = &tally{distinct: f.Distinct != ""}
	if f.Picks() {
		t = &lineup{feature: f, op: op}
	}
	var visible []knownCopy
	for id, copies := range copiesByID {
		if scored && id == op.ID {
			continue
		} else if id == op.ID {
			copies = own
		}
		var certain bool
		visible, certain = inWindow(visible[:0], copies, cutoff, op.End, windowStart)
		if len(visible) > 0 {
			t.add(visible, certain)
		}
	}
	if scored { // it counts once, whatever its time and outcome
		visible, _ = inWindow(visible[:0], own, cutoff, op.End, math.MinInt64)
		erased := slices.ContainsFunc(copiesByID[op.ID], func(c knownCopy) bool { return c.mayBeGone(op.End) })
		if !op.MayCount() || erased { // so the ledger may lack it
			visible = append(visible, knownCopy{earliest: timeOf(op), latest: cmp.Or(timeOf(op), math.MaxInt64)}.on(f, &op.Event))
		}
		t.add(visible, !erased || f.Member() == "") // an erased member counts nowhere
	}
	return t
}

// ownCopies takes those of a write's id. If the write is stored and its value is ok, that can't go by a revision which the write outranks.
func ownCopies(copies []knownCopy, f *rules.Feature, op *record.Op) []knownCopy {
	sent := slices.IndexFunc(copies, func(c knownCopy) bool { return c.sent == op.Start && c.acknowledged == op.End })
	if sent < 0 || copies[sent].mayBeGone(op.End) || op.Features[f.Name].Status != record.OK {
		return copies
	}
	return slices.DeleteFunc(slices.Clone(copies), copies[sent].outranks)
}

// inWindow appends the copies of one id that a reply may have counted. The reply may go by any copy that had been sent,
// unless one that beats it was acknowledged. So the id is certain to count only if none of those can lie before the window.
func inWindow(dst, copies []knownCopy, cutoff, replied time.Duration, windowStart int64) (_ []knownCopy, certain bool) {
	acknowledged, allInside, countsBy := false, true, int64(math.MaxInt64)
	known := func(c knownCopy) bool { return c.acknowledged < cutoff && !c.mayBeGone(replied) }
	for _, c := range copies {
		if known(c) {
			acknowledged, countsBy = true, min(countsBy, c.latest)
		}
	}
	for _, c := range copies {
		outranked := slices.ContainsFunc(copies, func(other knownCopy) bool { return known(other) && other.outranks(c) })
		if c.sent > replied || c.earliest > countsBy || outranked || c.erased && c.loss.by < cutoff {
			continue
		}
		allInside = allInside && c.earliest >= windowStart
		if c.latest >= windowStart {
			dst = append(dst, c)
		}
	}
	return dst, acknowledged && allInside
}

// A tally adds up what each id can contribute to a value.
type tally struct {
	distinct    bool
	least, most int64    // for distinct, least counts the ids that are certain and most those that are possible
	certain     []string // members
	possible    []string
}

func (t *tally) add(copies []knownCopy, certain bool) {
	if copies, certain = standing(copies, certain); len(copies) == 0 {
		return
	}
	least, most := copies[0].amount, copies[0].amount
	for _, c := range copies[1:] {
		least, most = min(least, c.amount), max(most, c.amount)
	}
	if !certain {
		least, most = min(least, 0), max(most, 0)
	}
	t.least += least
	t.most += most
	if !t.distinct {
		return
	}
	for _, c := range copies {
		certain = certain && c.member == copies[0].member
		t.possible = append(t.possible, c.member)
	}
	if certain {
		t.certain = append(t.certain, copies[0].member)
	}
}

// standing leaves out the copies that withdraw an event, which is then no longer certain.
func standing(copies []knownCopy, certain bool) (_ []knownCopy, stillCertain bool) {
	rest := slices.DeleteFunc(copies, func(c knownCopy) bool { return c.withdraws })
	return rest, certain && len(rest) == len(copies)
}

func (t *tally) allows(value *int64) bool {
	least, most := t.bounds()
	return value != nil && least <= *value && *value <= most
}

func (t *tally) String() string {
	least, most := t.bounds()
	return fmt.Sprint(least, " to ", most)
}

func (t *tally) bounds() (least, most int64) {
	if !t.distinct {
		return t.least, t.most
	}
	return max(countDistinct(t.certain), min(t.least, 1)), min(countDistinct(t.possible), t.most)
}

func countDistinct(members []string) int64 {
	slices.Sort(members)
	return int64(len(slices.Compact(members)))
}
