package backtest

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A splitter takes the copies of one id after another, and splits each into its row's head and a touch for each key.
// Those of a first copy go straight to their keys, and the others to a judge. Those that may be of a carried event first go to a matcher.
type splitter struct {
	rules                              *record.Rules
	places                             spread
	lastCarried                        int64         // the latest time of a carried copy
	wholeUntil                         int64         // rows that arrived later get no values
	unsupported                        *atomic.Int64 // counts those
	lifetimes, repeats, touches, heads *inlet

	id    event.Hash
	first []record.Change // of the id's first copy, until a second comes

	row     event.Row
	changes []record.Change
	body    []byte
	kept    []keptValue
}

func (s *splitter) take(o order, body []byte) error {
	var encoded []byte
	s.kept, encoded = readKept(body[servedSize(s.rules.Defs):], s.kept)
	forOutput, e := body[:len(body)-len(encoded)], &s.row.Event
	if err := e.Decode(encoded); err != nil {
		return err
	}
	if served := body[:servedSize(s.rules.Defs)]; o.arrived > s.wholeUntil && slices.Max(served) != 0 {
		clear(served)
		s.unsupported.Add(1)
	}
	s.body = append(append(binary.AppendVarint(binary.AppendVarint(s.body[:0], e.Time), o.arrived-e.Time), forOutput...), e.ID()...)
	if err := s.heads.add(s.places.head(o.place), s.body); err != nil {
		return err
	}
	var lifetimes, others event.GroupMask
	for _, group := range s.rules.Defs.Groups {
		switch {
		case !group.Applies(e):
		case group.IsLifetime && e.Time <= s.lastCarried:
			lifetimes |= 1 << group.Slot
		default:
			others |= 1 << group.Slot
		}
	}
	if err := s.toMatcher(lifetimes, o); err != nil || e.IsCarried() {
		return err
	}
	s.row.Groups = others
	if id := event.ReadHash(encoded); id != o.group { // it was scattered
		s.changes = s.rules.AppendChanges(s.changes[:0], &s.row)
		return s.toJudge(id, s.changes, o)
	}
	if o.group != s.id {
		s.id, s.first = o.group, s.rules.AppendChanges(s.first[:0], &s.row)
		return s.toKeys(s.first, o)
	}
	err := s.toJudge(s.id, s.first, order{})
	s.first, s.changes = s.first[:0], s.rules.AppendChanges(s.changes[:0], &s.row)
	if err != nil {
		return err
	}
	return s.toJudge(s.id, s.changes, o)
}

func (s *splitter) toKeys(changes []record.Change, o order) (err error) {
	for i := 0; i < len(changes) && err == nil; i++ {
		o.group, s.body = changes[i].Key, appendTouch(s.body[:0], &changes[i])
		err = s.touches.add(o, s.body)
	}
	return err
}

func (s *splitter) toJudge(id event.Hash, changes []record.Change, o order) (err error) {
	for i := 0; i < len(changes) && err == nil; i++ {
		key := changes[i].Key
		o.group, s.body = id.Combine(key), appendTouch(key.Append(s.body[:0]), &changes[i])
		err = s.repeats.add(o, s.body)
	}
	return err
}

func (s *splitter) toMatcher(groups event.GroupMask, o order) (err error) {
	e, isCarried := &s.row.Event, byte(0)
	if e.IsCarried() {
		isCarried = 1
	}
	s.row.Groups = groups
	s.changes = s.rules.AppendChanges(s.changes[:0], &s.row)
	for i := 0; i < len(s.changes) && err == nil; i++ {
		c := &s.changes[i]
		s.body = appendTouch(c.Key.Append(e.Copy.ID().Append(append(s.body[:0], isCarried))), c)
		o.group = c.Key.Combine(event.Hash{Hi: uint64(c.Time)})
		err = s.lifetimes.add(o, s.body)
	}
	return err
}

func (s *splitter) finish() error {
	if err := s.lifetimes.flush(); err != nil {
		return err
	}
	if err := s.repeats.flush(); err != nil {
		return err
	}
	if err := s.touches.flush(); err != nil {
		return err
	}
	return s.heads.flush()
}

// recentIDs are those that one reader has seen last.
type recentIDs [parts]struct {
	order
	repeated bool
}

// scatter gives a copy a group of its own if an earlier one is known, and a second one has kept the id's.
// So an id that is on very many rows is split by all workers.
func (r *recentIDs) scatter(o order) order {
	switch seen := &r[o.part()]; {
	case seen.group != o.group:
		seen.order, seen.repeated = o, false
	case seen.repeated && seen.before(&o):
		o.group = event.Hash{Hi: o.place}.Combine(o.group)
	default:
		seen.repeated = true
	}
	return o
}
