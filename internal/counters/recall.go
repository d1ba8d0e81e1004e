package counters

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// Recall finds when each row's id was first seen: the earliest time of the row and of the id's copies, whatever
// their keys. Those times are the command's values, as signed varints. progress is called when they have come.
func (s *Store) Recall(rows []byte, progress func()) *inline.Command {
	if s.retired {
		return inline.Skipped()
	}
	s.level()
	r, cmd := &recall{earliest: map[event.Hash]int64{}}, new(inline.Command)
	finish := func(tiers.Set) {
		cmd.Finish(r.values())
		progress()
	}
	s.judge.Ask(func(index *ids.Index, older tiers.Set) {
		r.lookInRAM(index, rows)
		r.tiers = older.Retain()
	}, func() {
		defer r.tiers.Release()
		switch {
		case s.jobs.closed.Load():
		case r.older == nil:
			finish(nil)
		default:
			startJob(&s.jobs, host.Urgent, r.tiers, func() (tiers.Set, error) { return nil, r.lookOnDisk(s.Log) }, finish)
		}
	})
	return cmd
}

type recall struct {
	all      []event.Hash // the rows' ids
	earliest map[event.Hash]int64
	older    []ids.Sought // those that the tiers may have
	tiers    tiers.Set
}

func (r *recall) lookInRAM(index *ids.Index, rows []byte) {
	_ = event.EachRow(rows, func(row *event.Row) error { // they are well formed
		e, id := &row.Event, row.Event.Copy.ID()
		if time, repeated := r.earliest[id]; !repeated || e.Time < time {
			r.earliest[id] = index.Earliest(id, e.Time)
		}
		r.all = append(r.all, id)
		if need := (ids.Need{Last: e.Time}); index.MayHave(id, need) {
			r.older = append(r.older, ids.Sought{ID: id, Need: need})
		}
		return nil
	})
}

// lookOnDisk blocks.
func (r *recall) lookOnDisk(log tiers.Log) error {
	found, err := r.tiers.Copies(log, r.older)
	for i := 0; i < len(found) && err == nil; i++ {
		id := r.older[i].ID
		note := func(row *event.Row) { r.earliest[id] = min(r.earliest[id], row.Event.Time) }
		if found[i].EachRow(note); found[i].HasNames {
			found[i], err = r.tiers.FirstLater(log, id)
			found[i].EachRow(note)
		}
	}
	return err
}

func (r *recall) values() (values []byte) {
	for _, id := range r.all {
		values = binary.AppendVarint(values, r.earliest[id])
	}
	return values
}
