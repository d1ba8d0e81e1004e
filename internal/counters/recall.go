package counters

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// Recall finds when each row's id was first seen: the earliest time of the row and of the id's copies, whatever
// their keys. Those times are the command's values, as signed varints. progress is called when they have come.
//
// The id files list only some of an id's many copies. Once a listed one has left the log, the earliest that remains may be unlisted.
// The id is then known to be older than the log, so the answer is the log's start. If a lean log has only pruned the copy,
// the answer is when it was logged.
func (s *Store) Recall(rows []byte, progress func()) *inline.Command {
	if s.retired {
		return inline.Skipped()
	}
	s.level()
	defs := s.setting.Rules.Defs
	r := &recall{earliest: map[event.Hash]int64{}, logStart: s.Horizon() - defs.Retention(), pruned: defs.LeanerAt != 0 || defs.Lean}
	cmd := new(inline.Command)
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
	logStart int64 // an event time
	pruned   bool  // the log is lean or has been, so it may have an entry and lack its events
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
func (r *recall) lookOnDisk(log runs.Log) error {
	found, err := r.tiers.Copies(log, r.older)
	for i := 0; i < len(found) && err == nil; i++ {
		r.note(r.older[i].ID, found[i])
		if found[i].HasNames {
			err = r.lookAmongMany(log, r.older[i].ID, found[i].Copies)
		}
	}
	return err
}

// lookAmongMany is for an id that has more copies than the id files list.
func (r *recall) lookAmongMany(log runs.Log, id event.Hash, firstFew []ids.Copy) error {
	later, err := r.tiers.FirstLater(log, id)
	if err != nil {
		return err
	}
	r.note(id, later)
	expired, err := r.tiers.ListsExpired(id, log.First())
	if expired {
		r.earliest[id] = min(r.earliest[id], r.logStart)
	}
	if expired || !r.pruned || err != nil {
		return err
	}
	pruned, err := r.tiers.FirstPruned(id, firstFew)
	if pruned != 0 {
		r.earliest[id] = min(r.earliest[id], max(log.LoggedAt(pruned), r.logStart))
	}
	return err
}

func (r *recall) note(id event.Hash, found ids.Found) {
	found.EachRow(func(row *event.Row) { r.earliest[id] = min(r.earliest[id], row.Event.Time) })
}

func (r *recall) values() (values []byte) {
	for _, id := range r.all {
		values = binary.AppendVarint(values, r.earliest[id])
	}
	return values
}
