package counters

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

// keySet has keys, each with some of its members.
type keySet map[event.Hash][]event.Hash

// correcting gathers the keys whose resident records may differ from the exact figure: those in which an extreme has
// lost a copy. Every other kind of feature moves to the winning copy at once.
type correcting struct{ keys keySet }

func (c *correcting) noteVerdict(v *ids.Verdict) {
	for i := range v.Changes {
		if change := &v.Changes[i]; change.Undo && change.Features&change.Shape.Extremes != 0 {
			c.noteKeys([]event.Hash{change.Key})
		}
	}
}

func (c *correcting) noteKeys(keys []event.Hash) {
	for _, key := range keys {
		c.add(keySet{key: nil})
	}
}

func (c *correcting) add(more keySet) {
	if c.keys == nil {
		c.keys = keySet{}
	}
	for key, members := range more {
		c.keys[key] = append(c.keys[key], members...)
	}
}

func (c *correcting) take() (keys keySet) {
	keys, c.keys = c.keys, nil
	return keys
}

// tail returns the rows that have been counted, and that the runs lack.
func (s *Store) tail() []stream.Piece {
	pieces := slices.Clip(s.stream.Pieces())
	for _, b := range s.recent.unlogged() {
		pieces = append(pieces, stream.Piece{Rows: b.Rows})
	}
	return pieces
}

// correct resets some keys' records to the runs' figures plus the tail. What is counted meanwhile waits, and follows.
func (s *Store) correct(keys keySet, done func()) {
	if len(keys) == 0 {
		done()
		return
	}
	correction, tail, job := &inline.Correction{Keys: keys}, s.tail(), s.foldJob(host.Urgent, s.catalog.current)
	s.crew.Correct(s.setting, correction, done)
	var records map[event.Hash][]byte
	s.jobs.start(host.Urgent, job.Base, func() (_ runs.Set, err error) {
		records, err = recount(job, keys, tail)
		return nil, err
	}, func(runs.Set) { s.crew.Give(correction, records) })
}

func recount(job fold.Job, keys keySet, tail []stream.Piece) (map[event.Hash][]byte, error) {
	f := fold.New(job)
	defer f.Free()
	var row event.Row
	for _, piece := range tail {
		for rows := piece.Rows; len(rows) > 0; {
			size, _ := row.Decode(rows) // they have been counted
			if keys.touchedBy(job.Rules, &row) {
				if err := f.Add(piece.Index, rows[:size]); err != nil {
					return nil, err
				}
			}
			rows = rows[size:]
		}
	}
	wanted := map[event.Hash]runs.Table{}
	for key, members := range keys {
		wanted[key] = runs.Keys
		for _, member := range members {
			wanted[member] = runs.Members
		}
	}
	return f.Records(wanted)
}

func (keys keySet) touchedBy(rules *record.Rules, row *event.Row) bool {
	for m := row.Families; m != 0; m &= m - 1 {
		_, key := rules.Key(m.First(), &row.Event)
		if _, listed := keys[key]; listed {
			return true
		}
	}
	return false
}

// erasedKeys finds the keys that count some rows differently after some erasures than before.
type erasedKeys struct {
	rules   *record.Rules
	doubted *event.Erasures
	keys    keySet
	members map[event.Hash]bool
}

func (s *Store) newErasedKeys() *erasedKeys {
	return &erasedKeys{s.setting.Rules, s.setting.Doubts.Erasures, keySet{}, map[event.Hash]bool{}}
}

func (x *erasedKeys) notice(rows []byte) {
	_ = event.EachRow(rows, func(row *event.Row) error { // whoever counts them finds any that are malformed
		e := &row.Event
		if x.doubted.TimesIn(e, e.Identifiers) == nil {
			return nil
		}
		for _, c := range x.rules.AppendChanges(nil, row) {
			if x.doubted.Fields(e)&c.Shape.Family.Needs == 0 && x.doubted.TimesIn(e, c.Shape.Family.ByMask) == nil {
				continue
			}
			whole, members := c.Shape.Family.Fact(e), x.keys[c.Key]
			c.Operands = whole.Operands
			for m := whole.Counts & c.Shape.Distinct; m != 0; m &= m - 1 {
				if member := x.rules.Member(&c, uint8(bits.TrailingZeros8(m))); !x.members[member] {
					x.members[member], members = true, append(members, member)
				}
			}
			x.keys[c.Key] = members
		}
		return nil
	})
}
