package counters

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// Recall finds when each row's id was first seen: the earliest time of the row and of the id's copies, whatever
// their keys. Those times are the command's values, as signed varints. progress is called if they come later.
func (s *Store) Recall(rows []byte, progress func()) *inline.Command {
	if s.retired {
		return inline.Skipped()
	}
	var all []event.Hash
	var older []ids.Sought
	earliest := map[event.Hash]int64{}
	_ = event.EachRow(rows, func(row *event.Row) error { // they are well formed
		e, id := &row.Event, row.Event.Copy.ID()
		time, repeated := earliest[id]
		if !repeated || e.Time < time {
			earliest[id] = s.recent.index.Earliest(id, e.Time)
		}
		if all = append(all, id); s.recent.index.Older.MayHave(id, 0, e.Time) {
			older = append(older, ids.Sought{ID: id})
		}
		return nil
	})
	cmd := new(inline.Command)
	finish := func() {
		var values []byte
		for _, id := range all {
			values = binary.AppendVarint(values, earliest[id])
		}
		cmd.Finish(values)
	}
	if older == nil {
		finish()
		return cmd
	}
	set, scan := s.catalog.current, s.scan(host.Urgent)
	s.jobs.start(host.Urgent, set, func() (runs.Set, error) {
		found, err := set.NewReader(scan.Rules, scan.Horizon).Copies(s.Log, older)
		var row event.Row
		for id, copies := range found {
			for _, c := range copies {
				_, _ = row.Decode(c.Row) // it has been decoded before
				earliest[id] = min(earliest[id], row.Event.Time)
			}
		}
		return nil, err
	}, func(runs.Set) {
		finish()
		progress()
	})
	return cmd
}
