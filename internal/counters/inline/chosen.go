package inline

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// readChosen returns what the windows that a touch's call has chosen read on its key. That is valid until the next call.
func (rs *residents) readChosen(t *touch, verdict *ids.Verdict) []wire.Chosen {
	windows, group := t.command.Windows, t.Shape.Group
	at, _ := slices.BinarySearchFunc(windows, t.row, func(w wire.Window, row int) int { return cmp.Compare(w.Row, row) })
	rs.chosen = rs.chosen[:0]
	for ; at < len(windows) && windows[at].Row == t.row; at++ {
		w := &windows[at]
		if w.Slot == group.Slot && int(w.Bit) < len(group.Features) && group.Features[w.Bit].WhyNotChosen(w.To != feature.NoEnd) == "" {
			rs.clip = record.Clip{Bit: w.Bit, Span: w.Span}
			t.clip = &rs.clip
			rs.chosen = append(rs.chosen, wire.Chosen{Label: w.Label, Reading: rs.readClip(t, verdict)})
		}
	}
	t.clip = nil
	return rs.chosen
}

// readClip treats the scored event as the declared window does, but only if the copy that stands for it is in the clip.
func (rs *residents) readClip(t *touch, verdict *ids.Verdict) wire.Reading {
	var values record.Values
	current := rs.clipped(rs.table.find(t.Key), t.Shape, t.clip, &rs.edited)
	rs.editor.Read(&values, current, t.Shape, t.command.AsOf, &noEdit)
	if t.command.Reading == ScoredValues {
		if unseen := t.unseenIn(verdict); unseen != 0 {
			rs.includeUnseen(&values, t, verdict, current, unseen)
		}
		if t.Shape.Excluding != 0 {
			rs.exclude(&values, t, verdict)
		}
	}
	figures := wire.Figures{Empty: values.Empty, Overflow: values.Overflow, Unsure: values.Unsure}
	return figures.Reading(int(t.clip.Bit), values.Numbers[t.clip.Bit])
}

// clipped is view for a chosen window.
func (rs *residents) clipped(s spot, shape *record.Shape, clip *record.Clip, room *[]byte) []byte {
	if p := rs.table.paged(s); p != nil {
		return rs.editor.ClippedPages(room, p, clip)
	}
	return rs.editor.Clipped(room, s.record(), shape, clip)
}

// concernedBy returns the features that are being read, and that a copy of some time may change.
func (t *touch) concernedBy(time int64) uint8 {
	switch {
	case t.clip == nil:
		return t.Shape.Features()
	case t.clip.Has(time):
		return 1 << t.clip.Bit
	}
	return 0
}
