package inline

import (
	"math"
	"math/bits"
	"sync/atomic"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/transport/wire"
)

// fewRecords stay in a core's own cache.
const fewRecords = 4096

// Alone is a worker without a replica, for a caller that has all the copies of one key after another.
// It forgets a key once another comes.
type Alone struct {
	residents residents
	command   Command
	touch     touch
	kept      int   // the records that the last sweep left
	soonest   int64 // the earliest expiry that it found among the last key's
}

// NewAlone returns a worker that has no record.
func NewAlone(rules *record.Rules) *Alone {
	a := &Alone{command: Command{Setting: &Setting{Rules: rules}, Reading: ScoredValues}}
	a.residents.Setting, a.residents.latestHorizon = a.command.Setting, new(atomic.Int64)
	return a
}

// Expect brings the places of a later copy's members into the CPU's cache.
func (a *Alone) Expect(c *record.Change) {
	for m := c.Shape.Leads(c.Features); m != 0; m &= m - 1 {
		a.residents.table.fetchSlot(a.residents.Rules.Member(c, uint8(bits.TrailingZeros8(m))))
	}
}

// Score counts a copy, and appends the wire.Figures of its reply. On one key, asOf must never fall.
func (a *Alone) Score(dst []byte, c *record.Change, verdict *ids.Verdict, asOf int64, windows ...wire.Window) []byte {
	rs, t := &a.residents, &a.touch
	rs.Horizon, a.command.AsOf, a.command.Counts, a.command.Windows = asOf, asOf, true, windows
	a.sweep(c.Key != t.Key)
	*t = touch{Change: *c, command: &a.command, verdict: verdict, stored: true, withMembers: c.Shape.Leads(c.Features), targets: t.targets[:0]}
	t.targets = append(t.targets, target{shape: c.Shape, key: c.Key})
	for m := t.withMembers; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		t.targets = append(t.targets, target{shape: c.Shape.Members[bit], key: rs.Rules.Member(c, bit)})
	}
	return rs.do(dst, t)
}

// sweep drops the records of earlier keys, which have other stamps, and the members that have expired.
func (a *Alone) sweep(newKey bool) {
	rs := &a.residents
	if newKey {
		rs.Epoch, a.soonest = rs.Epoch+1, 0
	}
	if newKey && a.kept > fewRecords {
		a.Free()
	} else if rs.table.keys > 2*a.kept+fewRecords && a.soonest <= rs.Horizon {
		a.soonest = math.MaxInt64
		for i := range rs.table.parts {
			rs.table.removeAllIf(&rs.table.parts[i], func(_ event.Hash, e entry) bool {
				if e.stamp() != rs.stamp() {
					return true
				}
				until := rs.Rules.ShapeOf(e.record()).Until(record.Newest(e.record()))
				a.soonest = min(a.soonest, until)
				return until <= rs.Horizon
			})
		}
		a.kept = rs.table.keys
		if a.kept < fewRecords { // too few to go by
			a.soonest = 0
		}
	}
}

// Rank has the shortlist of a time filled afresh, in one of the last key's features.
func (a *Alone) Rank(bit uint8, time int64, fill func(*record.Shortlist)) {
	rs, t := &a.residents, &a.touch
	s := rs.table.find(t.Key)
	pages := rs.table.paged(s)
	if pages == nil {
		pages = rs.editor.Page(s.entry.record(), t.Shape, rs.Horizon)
	}
	list := rs.editor.Shortlist(pages, bit, time, rs.Horizon)
	list.Clear()
	fill(list)
	former, replacement := rs.editor.Join(nil, pages, rs.Horizon), list.AppendReplacement(nil)
	rs.put(s, t.Key, rs.editor.Merge(nil, former, replacement, t.Shape, rs.Horizon), rs.stamp())
}

// Reread appends the figures of the last Score again.
func (a *Alone) Reread(dst []byte) []byte {
	a.command.Counts = false
	return a.residents.do(dst, &a.touch)
}

// Free drops every record.
func (a *Alone) Free() {
	a.residents.table.release()
	a.kept = 0
}
