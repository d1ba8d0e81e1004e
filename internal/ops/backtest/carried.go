package backtest

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// An export may have an event both under its own id and as a carried copy. The copy's id spells a hash under the cluster's secret,
// so here the two look like different events. The original is therefore recognized by its key, its time and its amounts.

// A matcher takes the touches that one lifetime key has in one millisecond, and drops the carried ones whose originals are there.
// Each is its id, its key and a touch. The originals come first, without a time of arrival, and have been passed on already.
type matcher struct {
	rules   *record.Rules
	repeats *inlet

	group     event.Hash
	originals []record.Change
}

func (m *matcher) take(o order, body []byte) error {
	if o.group != m.group {
		m.group, m.originals = o.group, m.originals[:0]
	}
	id, keyed := event.ReadHash(body), body[event.HashSize:]
	var c record.Change
	readTouch(new(codec.NewReader(keyed[event.HashSize:])), &c, event.ReadHash(keyed), m.rules)
	if o.arrived == 0 {
		m.originals = append(m.originals, c)
		return nil
	} else if slices.ContainsFunc(m.originals, func(original record.Change) bool { return covers(&original, &c) }) {
		return nil
	}
	o.group = id.Combine(c.Key)
	return m.repeats.add(o, keyed)
}

// covers reports whether an original gives each feature all that a carried copy would.
func covers(original, carried *record.Change) bool {
	for bit, f := range carried.Shape.Group.Features {
		if f.Hidden || carried.Features>>bit&1 == 0 {
			continue
		}
		if original.Features>>bit&1 == 0 || f.Of != "" && original.Operands[f.Operand] != carried.Operands[f.Operand] {
			return false
		}
	}
	return true
}

func (m *matcher) finish() error { return m.repeats.flush() }
