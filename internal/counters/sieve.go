package counters

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A Sieve finds which of some rows the log lacks. Another copy of one that it has would change no count, and cost each
// replica several times what the first did. In doubt a row is taken to be lacking.
type Sieve struct {
	lists [][]event.Row // less those that were found in RAM
	older []ids.Sought  // the ids of those that may be in the runs
	runs  runs.Set
	scan  runs.Scan
	log   runs.Log
}

// Sieve looks in RAM for lists of well-formed rows, which must not change. Lacking must follow, once.
func (s *Store) Sieve(lists [][]byte) *Sieve {
	v := &Sieve{lists: make([][]event.Row, len(lists)), runs: s.catalog.current.Retain(), scan: s.scan(host.Urgent), log: s.Log}
	index := s.recent.index
	for i, rows := range lists {
		_ = event.EachRow(rows, func(row *event.Row) error { // they are well formed
			if index.HasLogged(row, v.scan.Rules) {
				return nil
			}
			v.lists[i] = append(v.lists[i], *row)
			if e := &row.Event; index.Older.MayHave(e.Copy.ID(), e.Time, e.Time) {
				v.older = append(v.older, ids.Sought{ID: e.Copy.ID()})
			}
			return nil
		})
	}
	return v
}

// Lacking returns the rows of each list that are neither in the log, nor earlier in the lists. It blocks.
func (v *Sieve) Lacking() [][]byte {
	defer v.runs.Release()
	// Whatever can't be read here is met again, and reported, when the rows are counted.
	logged, _ := v.runs.NewReader(v.scan.Rules, v.scan.Horizon).Copies(v.log, v.older)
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
				return err == nil && v.scan.Rules.Includes(&other, row)
			}
			earlier := taken[call{e.Copy, e.Sender}]
			if earlier != nil && v.scan.Rules.Includes(earlier, row) || slices.ContainsFunc(logged[e.Copy.ID()], includes) {
				continue
			}
			taken[call{e.Copy, e.Sender}], lacking[i] = row, event.AppendRow(lacking[i], row.Flags, row.Families, e.Bytes())
		}
	}
	return lacking
}
