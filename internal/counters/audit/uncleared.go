package audit

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/feature"
)

// visitUncleared visits the buckets of a key's resettable features, with what their last resets have left, unless that is zero.
func (x *export) visitUncleared(c *record.Change, stored []byte, text []string) error {
	for _, f := range c.Shape.Group.Features {
		if f.ResetOn == nil || !shown(f) {
			continue
		}
		parts, err := x.uncleared(c, stored, f)
		if err != nil {
			return err
		}
		var total figure
		for i := range parts {
			start := f.BucketStart(parts[i].Start)
			total = total.plus(figureOf(&parts[i]))
			if i+1 < len(parts) && f.BucketStart(parts[i+1].Start) == start || total == (figure{}) {
				continue
			}
			b := Bucket{Feature: f.Name, Key: text, Start: start, Overflow: total != number(int64(total.low))}
			if !b.Overflow {
				b.Value = int64(total.low)
			}
			if err := x.visit(b); err != nil {
				return err
			}
			total = figure{}
		}
	}
	return nil
}

// uncleared returns the milliseconds of the last reset's step that follow it, and then the later steps.
func (x *export) uncleared(c *record.Change, stored []byte, f *feature.Feature) (parts []record.Bucket, _ error) {
	editor, reset := &x.reader.editor, int64(-1)
	for _, reset = range editor.AppendResets(nil, record.Held{Record: stored}, c.Shape, f.Bit, x.asOf, 1) {
		steps := c.Shape.Members[f.Bit]
		step, err := x.steps.Record(runs.Members, steps.StepKey(c.Key, reset))
		if err != nil {
			return nil, err
		}
		parts = editor.AppendBuckets(parts, step, steps, x.asOf)
	}
	return slices.DeleteFunc(editor.AppendBuckets(parts, stored, c.Shape, x.asOf), func(b record.Bucket) bool {
		return b.Feature != f || b.Start <= reset || !x.covers(f, b.Start)
	}), nil
}
