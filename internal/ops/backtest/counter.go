package backtest

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// A counter takes the touches of one key after another, and passes on the figures that each reads.
type counter struct {
	rules   *record.Rules
	windows []Window
	places  spread
	figures *inlet
	worker  *inline.Alone
	ledger  *ledger // nil unless the key needs one

	own, later record.Change
	verdict    ids.Verdict
	chosen     []wire.Window
	body       []byte
}

func newCounter(rules *record.Rules, windows []Window, places spread, figures *sorter) *counter {
	return &counter{
		rules: rules, windows: windows, places: places, figures: figures.inlet(), worker: inline.NewAlone(rules),
		verdict: ids.Verdict{Unseen: new([feature.MaxGroups]uint8)},
	}
}

func (c *counter) take(o order, touch []byte) error {
	if o.group != c.own.Key {
		c.own.Key, c.ledger = o.group, nil
	}
	if len(touch) == 0 {
		if c.ledger == nil {
			c.ledger = newLedger()
		}
		return nil
	}
	in := codec.NewReader(touch)
	readTouch(&in, &c.own, o.group, c.rules)
	var verdict *ids.Verdict
	if in.Len() > 0 {
		verdict = &c.verdict
		readVerdict(&in, verdict, &c.own)
	}
	c.chosen = appendWindows(c.chosen[:0], c.windows, c.rules.Defs, c.own.Shape.Group, o.arrived)
	c.body = c.worker.Score(c.body[:0], &c.own, verdict, o.arrived, c.chosen...)
	if c.ledger != nil {
		c.correct(verdict, o.arrived)
	}
	return c.figures.add(c.places.figures(o.place), c.body)
}

func (c *counter) expect(o order, touch []byte) {
	if len(touch) > 0 {
		readTouch(new(codec.NewReader(touch)), &c.later, o.group, c.rules)
		c.worker.Expect(&c.later)
	}
}

// correct enters the last touch in the ledger, and reads it again if a value was unsure.
func (c *counter) correct(verdict *ids.Verdict, asOf int64) {
	changes := []record.Change{c.own}
	if verdict != nil {
		changes = verdict.Changes
	}
	for i := range changes {
		c.ledger.enter(&changes[i], asOf)
	}
	var figures wire.Figures
	figures.Read(new(codec.NewReader(c.body)))
	if figures.Unsure != 0 || slices.ContainsFunc(figures.Chosen, func(w wire.Chosen) bool { return w.Unsure }) {
		c.ledger.rank(c.worker, asOf)
		c.body = c.worker.Reread(c.body[:0])
	}
}

func (c *counter) finish() error {
	c.worker.Free()
	return c.figures.flush()
}
