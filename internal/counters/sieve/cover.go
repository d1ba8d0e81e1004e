package sieve

import (
	"bytes"
	"math"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
)

// A row serves in two ways: it counts in its groups, and if it is kept whole, backups, exports, backfills and explain read it.
// Different logged copies may cover those for it.

const (
	// beingLogged stands for the entry of a copy that is yet to be applied.
	beingLogged = math.MaxUint64
	// mostCompared bounds the work for an id that is sent again and again.
	mostCompared = 32
	// A copy is fresh for this part of the id memory, which is about how late the carrying may be anyway.
	freshInIDMemory = 16
)

// Trust says which of a log's copies may stand for an offered row.
type Trust struct {
	// From is an event time from which every replica has each copy as this one does.
	From int64
	// Now is the log's time.
	Now int64
	// MarkedFor is how long a call's marks matter.
	MarkedFor int64
	// KeysArrived is the last entry at which the shard began to take some keys. When those move on, it may skip their earlier rows.
	// This release does so for lifetime features. Release 0.6 does so for all, and may yet lead the shard unless it is Upgraded.
	KeysArrived uint64
	Upgraded    bool
}

// A cover compares an offered row with the copies of its id.
type cover struct {
	rules    *record.Rules
	trust    Trust
	log      runs.Log
	loggedAt map[uint64]int64 // by entry

	offered, logged []byte // scratch
}

// A loggedRow is a decoded copy, without erased identifiers.
type loggedRow struct {
	event.Row
	index uint64
}

// isKeptWhole reports a home, or a row that a retiring shard has handed on since its event may lack one.
func isKeptWhole(row *event.Row) bool {
	stamp, stamped := row.Event.Stamp()
	return row.Flags&event.Home != 0 || stamped && !stamp.Live
}

// appendLacking appends what some copies leave of a row: all of it, a slim row for some of its groups, or nothing.
func (c *cover) appendLacking(dst []byte, row *event.Row, from Source, copies []ids.Copy) []byte {
	if len(copies) == 0 {
		return event.AppendRow(dst, row.Flags, row.Groups, row.Event.Bytes())
	}
	e := &row.Event
	c.rules.Erasures.Scrub(e)
	groups, whole, isResent := row.Groups, isKeptWhole(row), false
	// An event arrived when any shard first logged it, and the one that delivers it may be retiring. So its stamp must stay.
	stamp := event.Row{Event: *e}
	lacksStamp := from == Delivered && row.Flags&event.Home != 0 && c.rules.Defs.Routing.Step >= routing.Copying
	var had loggedRow
	for _, one := range copies[:min(len(copies), mostCompared)] {
		_, _ = had.Decode(one.Row) // it has been decoded before
		c.rules.Erasures.Scrub(&had.Event)
		had.index = one.Index
		isResent = isResent || from == Delivered && c.rules.Includes(&had.Row, row)
		lacksStamp = lacksStamp && !c.keepsAlike(&had, &stamp)
		if c.mayStandFor(&had, row, from) {
			groups &^= c.countedAlike(&had, e, groups)
			whole = whole && !c.keepsAlike(&had, row)
		}
	}
	switch {
	case isResent && lacksStamp:
		return event.AppendRow(dst, 0, 0, e.Bytes())
	case isResent, !whole && groups == 0:
		return dst
	case whole, groups == row.Groups && !isKeptWhole(row), e.IsCarried(): // whose id says what it bounds
		return event.AppendRow(dst, row.Flags, row.Groups, e.Bytes())
	case isKeptWhole(row) && groups&c.rules.Lifetimes != 0: // a restore may keep the earlier copy out of that feature, as its backfill did
		return event.AppendRow(dst, row.Flags, row.Groups, e.Bytes())
	}
	return event.AppendSlimRow(dst, groups, e, c.rules.Defs.Needs(groups))
}

// mayStandFor reports that a copy will last as long as a row is needed, and that no reply depends on which of them the log has.
func (c *cover) mayStandFor(had *loggedRow, row *event.Row, from Source) bool {
	a, b, defs := &had.Event, &row.Event, c.rules.Defs
	if a.Time != b.Time || a.Type != b.Type || !a.IsCarriedLike(b) || !defs.DescendsFrom(a.Version) || !defs.DescendsFrom(b.Version) {
		return false
	}
	// A call that is sent again is a duplicate only if it finds another copy than its own. That matters for a row which was stored
	// before the call began, and so comes from another shard's log, to a new group or with its key.
	isOthersCall := a.Sender != 0 && (a.Sender != b.Sender || a.Copy != b.Copy)
	if isOthersCall && (from == Replayed || from == Delivered && (b.Sender != 0 || defs.Resharding())) && !c.hasEnded(had) {
		return false
	}
	// Lifetime features go by when a row was logged. An older one may be past its carrying, or expire before the event's other rows are.
	if c.isForLifetime(row) {
		return c.timeOf(had.index) >= c.trust.Now-defs.IDMemory/freshInIDMemory
	}
	return b.Time >= c.trust.From
}

func (c *cover) isForLifetime(row *event.Row) bool {
	return row.Groups&c.rules.Lifetimes != 0 || c.rules.Lifetimes != 0 && isKeptWhole(row) && c.rules.Defs.LifetimeAppliesTo(&row.Event)
}

// countedAlike returns those of some groups in which a copy counts just as an event would, or in which that wouldn't count.
func (c *cover) countedAlike(had *loggedRow, e *event.Event, among event.GroupMask) (alike event.GroupMask) {
	isEqual := bytes.Equal(had.Event.Content(), e.Content())
	for m := among; m != 0; m &= m - 1 {
		slot := m.First()
		group := c.rules.Defs.CountedOn(slot, e)
		counts := had.Groups>>slot&1 != 0 && c.rules.Defs.CountedOn(slot, &had.Event) != nil
		if group == nil || counts && c.movesWithKey(had, group) && (isEqual || c.agreeIn(group.Needs, &had.Event, e)) {
			alike |= 1 << slot
		}
	}
	return alike
}

func (c *cover) movesWithKey(had *loggedRow, group *feature.Group) bool {
	return had.index >= c.trust.KeysArrived || c.trust.Upgraded && !group.IsLifetime
}

// agreeIn reports that two events have the same ones of some fields, with the same values.
func (c *cover) agreeIn(fields event.FieldMask, a, b *event.Event) bool {
	c.logged, c.offered = a.AppendSlim(c.logged[:0], fields), b.AppendSlim(c.offered[:0], fields)
	var slimA, slimB event.Event
	return slimA.Decode(c.logged) == nil && slimB.Decode(c.offered) == nil && bytes.Equal(slimA.Content(), slimB.Content())
}

// keepsAlike reports that a copy tells the readers of whole events all that a row would.
func (c *cover) keepsAlike(had *loggedRow, row *event.Row) bool {
	if !isKeptWhole(&had.Row) || row.Flags&^had.Flags&event.Home != 0 || !bytes.Equal(had.Event.Content(), row.Event.Content()) {
		return false
	}
	own, isStamped := row.Event.Stamp()
	theirs, wasStamped := had.Event.Stamp()
	switch {
	case !isStamped || own.Arrived == event.WhenLogged: // it arrives now, and had no reply
		return true
	case !wasStamped:
		return false
	case theirs.Arrived == event.WhenLogged:
		theirs.Arrived = c.timeOf(had.index)
	}
	if own.Imported {
		return theirs.Arrived != 0 && theirs.Arrived <= own.Arrived
	}
	return theirs.Arrived == own.Arrived && !theirs.Imported // explain finds each call by its arrival
}

// hasEnded reports that a copy's call can't be sent again. It blocks.
func (c *cover) hasEnded(had *loggedRow) bool {
	stamp, _ := had.Event.Stamp()
	began := stamp.Arrived
	if began == 0 {
		began = c.timeOf(had.index)
	}
	return began != 0 && began < c.trust.Now-c.trust.MarkedFor
}

// timeOf returns an entry's log time, or zero if it has none. It blocks.
func (c *cover) timeOf(index uint64) int64 {
	if index == beingLogged {
		return c.trust.Now
	}
	logged, known := c.loggedAt[index]
	if !known {
		logged = c.log.LoggedAt(index)
		c.loggedAt[index] = logged
	}
	return logged
}
