package counters

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/routing"
)

// A Sieve finds which of some rows the log lacks. Another copy of one that it has would change no count, and cost each
// replica several times what the first did. In doubt a row is taken to be lacking.
type Sieve struct {
	lists  [][]event.Row // less those that were found in RAM
	stamps [][]byte      // of each list, see drop
	older  []ids.Sought  // the ids of those that may be in the tiers
	tiers  tiers.Set
	rules  *record.Rules
	log    runs.Log
	moving bool
}

// Sieve looks in RAM for lists of well-formed rows, which must not change, and then calls done, which it may do at once.
// Lacking must follow, once.
func (s *Store) Sieve(lists [][]byte, done func(*Sieve)) {
	v := &Sieve{lists: make([][]event.Row, len(lists)), stamps: make([][]byte, len(lists)), rules: s.setting.Rules, log: s.Log}
	if len(lists) == 0 {
		done(v)
		return
	}
	s.level()
	v.moving = v.rules.Defs.Routing.Step >= routing.Copying
	s.judge.Ask(func(index *ids.Index, older tiers.Set) {
		v.lookInRAM(index, lists)
		v.tiers = older.Retain()
	}, func() { done(v) })
}

func (v *Sieve) lookInRAM(index *ids.Index, lists [][]byte) {
	for i, rows := range lists {
		_ = event.EachRow(rows, func(row *event.Row) error { // they are well formed
			if index.HasLogged(row, v.rules) {
				v.drop(i, row)
				return nil
			}
			v.lists[i] = append(v.lists[i], *row)
			id, need := row.Event.Copy.ID(), ids.NeedOf(v.rules, row)
			need.First, need.Last = row.Event.Time, row.Event.Time
			if index.MayHave(id, need) {
				v.older = append(v.older, ids.Sought{ID: id, Need: need})
			}
			return nil
		})
	}
}

// drop leaves out a row that the log has. An event arrived when any shard first logged it, and the one that delivers it may be
// retiring. So in a move's last steps a home row stays for its stamp, as a guest that counts on nothing.
func (v *Sieve) drop(list int, row *event.Row) {
	if row.Flags&event.Home != 0 && v.moving {
		v.stamps[list] = event.AppendRow(v.stamps[list], 0, 0, row.Event.Bytes())
	}
}

// Lacking returns the rows of each list that are neither in the log, nor earlier in the lists. It blocks.
func (v *Sieve) Lacking() [][]byte {
	defer v.tiers.Release()
	// Whatever can't be read here is met again, and reported, when the rows are counted.
	found, _ := v.tiers.Copies(v.log, v.older)
	logged := map[event.Hash][]ids.Copy{}
	for i := range found {
		logged[v.older[i].ID] = found[i].Copies
	}
	type call struct {
		event.CopyID
		event.Sender
	}
	lacking, taken := make([][]byte, len(v.lists)), map[call]*event.Row{}
	for i, rows := range v.lists {
		for j := range rows {
			row, e := &rows[j], &rows[j].Event
			includes := func(c ids.Copy) bool {
				var other event.Row
				_, err := other.Decode(c.Row)
				return err == nil && v.rules.Includes(&other, row)
			}
			earlier := taken[call{e.Copy, e.Sender}]
			if earlier != nil && v.rules.Includes(earlier, row) || slices.ContainsFunc(logged[e.Copy.ID()], includes) {
				v.drop(i, row)
				continue
			}
			taken[call{e.Copy, e.Sender}], lacking[i] = row, event.AppendRow(lacking[i], row.Flags, row.Groups, e.Bytes())
		}
		lacking[i] = append(lacking[i], v.stamps[i]...)
	}
	return lacking
}
