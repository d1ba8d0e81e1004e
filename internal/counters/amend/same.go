package amend

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

func (j *Job) hasSame() bool {
	return slices.ContainsFunc(j.Rules.Defs.Groups, func(g *feature.Group) bool { return j.Rules.InSlot(g.Slot).Same != 0 })
}

// shortenLists takes the rows in some entries that have lost their members out of the lists of the keys that stay.
// That may recount a list from the log, so the tiers must have been amended for all rows.
func (j *Job) shortenLists(entries []uint64) error {
	var lost []fold.Loss
	earlier, pace := j.Base.Runs.NewReader(j.Rules, j.Horizon), host.InSteps(j.Pace)
	err := j.Log.Read(entries, func(_ uint64, rows []byte) error {
		return cmp.Or(pace(rows), event.EachRow(rows, func(row *event.Row) (err error) {
			lost, err = j.appendLosses(lost, row, earlier)
			return err
		}))
	})
	if err != nil || len(lost) == 0 {
		return err
	}
	j.Rejudged = true
	return j.add(fold.WriteWithout(j.current(), j.info(), lost))
}

// appendLosses appends what a row no longer adds to any same. earlier reads the runs as they were before the erasures.
func (j *Job) appendLosses(dst []fold.Loss, row *event.Row, earlier *runs.Reader) ([]fold.Loss, error) {
	e := &row.Event
	erased := j.Added.Fields(e)
	if erased == 0 {
		return dst, nil
	}
	j.changes = j.formerRules.AppendChanges(j.changes[:0], row)
	for _, c := range j.changes {
		group := c.Shape.Group
		for m := c.Features & c.Shape.Same; m != 0 && !j.keyGoes(&c, e); m &= m - 1 {
			f := group.Features[bits.TrailingZeros8(m)]
			if f.Compares()&erased == 0 {
				continue
			}
			trace, err := earlier.Record(runs.Members, j.Rules.Member(&c, f.Bit))
			if err != nil {
				return nil, err
			}
			loss := fold.Loss{Change: c, KeyMark: j.Rules.MarkOfKey(group, e), HasRivals: trace != nil}
			if loss.Features = 1 << f.Bit; loss.HasRivals { // one may be in the window though this copy isn't
				loss.Time = max(loss.Time, f.WindowStart(j.Horizon))
			}
			dst = append(dst, loss)
		}
	}
	return dst, nil
}
