package counters

import (
	"cmp"
	"errors"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// Under overload the provisional runs have all the rows since that began, and counting them again takes about as long.
// So an amendment spares those that it can't change. A run rests on the earlier ones only for the ids, keys and members of its
// own rows. If the amendment merely voids some records, a run stands unless one of its rows has an erased identifier or the
// id of an erased row. Looking for such a row takes a small part of the time that counting does.

// bytesPerErasedID is about what one takes in a set.
const bytesPerErasedID = 64

var errConcerned = errors.New("a row concerns the erasures")

// A sparing is an amendment's plan to keep the provisional runs after some entry.
type sparing struct {
	// counted is that entry. It ends at least the first run, which is counted again since the voids must join one that has entries.
	counted   uint64
	checked   uint64              // the last entry that is known to have no row of concern
	erasedIDs map[event.Hash]bool // nil once there are too many
	most      int
}

// planSparing returns nil if the amendment is to count all the provisional runs.
func (m *amender) planSparing(a *amendment) *sparing {
	provisional := m.catalog.current.Provisional()
	if len(provisional) == 0 || slices.ContainsFunc(provisional, (*runs.Run).IsHeld) {
		return nil
	}
	// Erasures that keep coming leave the recompute no turn, so then the amendments must do its work. Each stops at its own erasures.
	// What it counted beyond those, the next would count again, and on busy cores each would take longer than the last.
	mustGoOn := a.compared || m.leftAt != 0 && a.after == m.leftAt
	counted := provisional[0].Through
	if mustGoOn {
		counted = provisional.Covering(a.mustPass).Through()
	}
	for _, merging := range m.recomputer.merging {
		if merging[0].After < counted {
			counted = max(counted, merging.Through())
		}
	}
	if mustGoOn && counted != a.mustPass || !mustGoOn && (counted >= a.mustPass || provisional.Since(counted).Sizes().Disk <= m.budget().step) {
		return nil
	}
	return &sparing{counted: counted, checked: a.after, erasedIDs: map[event.Hash]bool{}, most: int(m.budget().erased / bytesPerErasedID)}
}

// noteErased takes the rows that the amendment of the exact runs has found.
func (s *sparing) noteErased(rows []byte) {
	_ = event.EachRow(rows, func(row *event.Row) error { // they have been decoded before
		if len(s.erasedIDs) > s.most {
			s.erasedIDs = nil
		} else if s.erasedIDs != nil {
			s.erasedIDs[row.Event.Copy.ID()] = true
		}
		return nil
	})
}

// holdsThrough reports that no row up to an entry concerns some erasures. It blocks.
func (s *sparing) holdsThrough(job *recompute.Job, added *event.Erasures, through uint64) (bool, error) {
	if s.erasedIDs == nil {
		return false, nil
	}
	pace := host.InSteps(job.Pace)
	err := job.Log.Scan(s.checked+1, through, func(_ uint64, rows []byte) error {
		anyErased := added.HasAnyIn(rows)
		return cmp.Or(event.EachRow(rows, func(row *event.Row) error {
			if e := &row.Event; s.erasedIDs[e.Copy.ID()] || anyErased && added.TimesIn(e, e.Identifiers) != nil {
				return errConcerned
			}
			return nil
		}), pace(rows))
	})
	if errors.Is(err, errConcerned) {
		return false, nil
	}
	return err == nil, err
}

// checkPass is takePass for an amendment that spares the provisional runs. If it can't after all, the next pass counts them.
func (m *amender) checkPass(a *amendment) {
	a.running = true
	s, through, holding, holds := a.sparing, m.stream.Position(), a.holding, false
	m.recomputer.recompute(fold.Files{}, fold.Files{}, func(job *recompute.Job) (_ fold.Files, err error) {
		if holding {
			job.Pace = m.jobs.pace(host.Pressing)
		}
		holds, err = s.holdsThrough(job, a.added, through)
		return fold.Files{}, err
	}, func(fold.Files) {
		if s.checked = through; !holds {
			a.sparing, through = nil, s.counted
			if a.holding { // the stream can't wait for all that
				a.holding, m.streamer.holds = false, m.streamer.holds-1
			}
		}
		m.endPass(a, fold.Files{}, through)
	})
}
