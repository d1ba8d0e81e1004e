package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// fewRecords stay in a core's own cache.
const fewRecords = 4096

// Alone is a worker without a replica, for a caller that has all the copies of one key after another.
// It forgets a key once another comes.
type Alone struct {
	worker  worker
	command Command
	touch   touch
	kept    int // the records that the last sweep left
}

// NewAlone returns a worker that has no record.
func NewAlone(rules *record.Rules) *Alone {
	a := &Alone{command: Command{Setting: &Setting{Rules: rules}, Reading: ScoredValues}}
	a.worker.Setting = a.command.Setting
	return a
}

// Score counts a copy, and appends the wire.Figures of its reply. On one key, asOf must never fall.
func (a *Alone) Score(dst []byte, c *record.Change, verdict *ids.Verdict, asOf int64) []byte {
	w, t := &a.worker, &a.touch
	w.Horizon, a.command.AsOf, a.command.Counts = asOf, asOf, true
	a.sweep(c.Key != t.Key)
	*t = touch{Change: *c, command: &a.command, verdict: verdict, stored: true, withMembers: c.Features & c.Shape.WithMembers, members: t.members[:0]}
	for m := t.withMembers; m != 0; m &= m - 1 {
		t.members = append(t.members, w.Rules.Member(c, uint8(bits.TrailingZeros8(m))))
	}
	return w.do(dst, t)
}

// sweep drops the records of earlier keys, which have other stamps, and the members that have expired.
func (a *Alone) sweep(newKey bool) {
	w := &a.worker
	if newKey {
		w.Epoch++
	}
	if newKey && a.kept > fewRecords {
		a.Free()
	} else if w.table.keys > 2*a.kept+fewRecords {
		for i := range w.table.parts {
			w.table.removeAllIf(&w.table.parts[i], func(_ event.Hash, e entry) bool {
				return e.stamp() != w.stamp() || w.Rules.ShapeOf(e.record()).Until(record.Newest(e.record())) <= w.Horizon
			})
		}
		a.kept = w.table.keys
	}
}

// Rank has the bucket of a time ranked afresh, in one of the last key's extremes.
func (a *Alone) Rank(bit uint8, time int64, fill func(*record.Ranking)) {
	w, t := &a.worker, &a.touch
	s := w.table.find(t.Key)
	pages := w.table.paged(s)
	if pages == nil {
		pages = w.editor.Page(s.entry.record(), t.Shape, w.Horizon)
	}
	ranking := w.editor.Ranking(pages, bit, time)
	ranking.Clear()
	fill(&ranking)
	former, replacement := w.editor.Join(nil, pages, w.Horizon), w.editor.Replacement(nil, t.Shape, bit, ranking)
	w.put(s, t.Key, w.editor.Merge(nil, former, replacement, t.Shape, w.Horizon), w.stamp())
}

// Reread appends the figures of the last Score again.
func (a *Alone) Reread(dst []byte) []byte {
	a.command.Counts = false
	return a.worker.do(dst, &a.touch)
}

// Free drops every record.
func (a *Alone) Free() {
	a.worker.table.release()
	a.kept = 0
}
