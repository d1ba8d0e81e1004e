package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/platform/prefetch"
)

// recordsTogether have their cache misses overlapped.
const recordsTogether = 96

// A pipeline does the touches of one share. A key's cost is mostly cache misses, so they go in groups, and each step
// fetches what the next reads: the parts of the table, their slots, and then the records, or the filters for absent ones.
type pipeline struct {
	share
	*residents
	cold   *coldKeys
	queues *queues
	hits   int64 // touches that didn't wait

	verdicts []ids.Verdict // of the rows that are left
	targets  []target      // one for each of the group's notes
	touch    touch
	lines    prefetch.Burst
	output   output
}

// run returns the values of the touches that needn't wait, and how many records all of them name.
func (p *pipeline) run(cmd *Command, routes *routes) (values []byte, records int) {
	values, p.verdicts, p.touch.command = p.output.begin(cmd), cmd.Verdicts, cmd
	if p.number == 0 {
		values = append(values, routes.gone...)
	}
	for notes := routes.notes[p.number]; len(notes) > 0; notes = notes[len(p.targets):] {
		p.beginGroup(notes)
		p.prefetchSlots()
		p.prefetchRecords()
		p.load()
		values = p.doTouches(values, notes[:len(p.targets)], routes)
	}
	p.verdicts, p.touch = nil, touch{}
	return p.output.end(values), len(routes.notes[p.number])
}

// beginGroup lists the targets of the first of some notes. Those of a touch that would change nothing have no shape.
func (p *pipeline) beginGroup(notes []note) {
	prefetch.AddEach(&p.lines, notes[:min(len(notes), recordsTogether)])
	p.lines.Issue()
	targets, verdicts, reads := p.targets[:0], p.verdicts, p.touch.command.Reading != NoValues
	for len(targets) < min(len(notes), recordsTogether) {
		n := &notes[len(targets)]
		shape := p.Rules.InSlot(n.slot)
		if !reads && shape.Until(n.time) <= p.Horizon && verdictOf(&verdicts, n.row) == nil {
			targets = append(targets, make([]target, n.records())...)
			continue
		}
		targets = append(targets, target{shape: shape, key: n.key()})
		for m := n.withMembers; m != 0; m &= m - 1 {
			targets = append(targets, target{shape: shape.Members[bits.TrailingZeros8(m)], key: notes[len(targets)].key()})
		}
	}
	for i := range targets {
		p.table.prefetchPart(&p.lines, targets[i].key)
		p.cold.evicted.prefetchPart(&p.lines, targets[i].key)
	}
	p.lines.Issue()
	p.targets = targets
}

// verdictOf drops the verdicts of earlier rows.
func verdictOf(verdicts *[]ids.Verdict, row uint32) *ids.Verdict {
	for ; len(*verdicts) > 0 && (*verdicts)[0].Row <= int(row); *verdicts = (*verdicts)[1:] {
		if first := &(*verdicts)[0]; first.Row == int(row) {
			return first
		}
	}
	return nil
}

func (p *pipeline) prefetchSlots() {
	for i := range p.targets {
		p.table.prefetchSlot(&p.lines, p.targets[i].key)
		p.cold.evicted.prefetchCell(&p.lines, p.targets[i].key)
	}
	p.lines.Issue()
}

func (p *pipeline) prefetchRecords() {
	for i := range p.targets {
		var resident bool
		x := &p.targets[i]
		x.hint, resident = p.table.prefetchEntry(&p.lines, x.key)
		if !resident && x.shape != nil {
			p.cold.Prefetch(&p.lines, p.cold.sought(tableOf(x.shape), x.key))
		}
	}
	p.lines.Issue()
}

// load fetches the rest of a group's resident records from RAM, and the others from the runs, each in one batch. Those whose
// blocks are cached are resident before their touches are done, which so never wait in a queue. Nothing is evicted in between.
func (p *pipeline) load() {
	before := p.cold.loads
	for i := range p.targets {
		x := &p.targets[i]
		if e := p.table.findFrom(x.key, x.hint).entry; e != nil {
			e.prefetchRest(&p.lines)
		} else if x.shape != nil {
			x.loads = !p.cold.lacks(x.shape, x.key)
		}
	}
	p.lines.Issue()
	if p.cold.loads > before {
		p.cold.collect()
	}
}

func (p *pipeline) doTouches(values []byte, notes []note, routes *routes) []byte {
	for at, t := 0, &p.touch; at < len(notes); at += notes[at].records() {
		n := &notes[at]
		t.targets = p.targets[at:][:n.records()]
		if t.targets[0].shape == nil {
			continue
		}
		t.take(n, verdictOf(&p.verdicts, n.row))
		if routes.erased != nil {
			t.erased = routes.erased[t.Key]
		}
		plain := t.verdict == nil && p.Doubts == nil && t.isProvided() // it needs nothing more
		if len(p.queues.byKey) > 0 && p.queues.byKey[t.Key] != nil || !plain && !p.cold.ready(t) {
			p.queues.add(t)
			t.loads = nil
		} else {
			values, p.hits = p.do(values, t), p.hits+1
		}
	}
	return values
}
