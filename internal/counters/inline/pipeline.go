package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/prefetch"
)

// touchesTogether have their cache misses overlapped.
const touchesTogether = 32

// A pipeline turns a command's rows into touches, and does those of one share. A key's cost is mostly cache misses, so they
// go in groups: one group's slots are fetched together with the records of the one before.
type pipeline struct {
	share
	*residents
	cold   *coldKeys
	queues *queues
	hits   int64 // touches that didn't wait

	rowKeys [feature.MaxFamilies]struct {
		shape *record.Shape
		key   event.Hash
	}
	groups [2]group
	lines  prefetch.Burst
	output output
}

type group struct {
	touches []touch
	targets []target // the touches'
}

// unread is what is left of a command's rows.
type unread struct {
	command  *Command
	rows     []byte
	verdicts []ids.Verdict
	ordinal  int
}

// run returns the values of the touches that needn't wait, and how many records all of them name.
func (p *pipeline) run(cmd *Command) (values []byte, records int) {
	const firstRows = 8 << 10
	rows := unread{command: cmd, rows: cmd.Rows, verdicts: cmd.Verdicts}
	p.lines.AddAll(cmd.Rows[:min(len(cmd.Rows), firstRows)]) // from the loop's cache
	p.lines.Issue()
	values = p.output.begin(cmd)
	for fresh, located := &p.groups[0], &p.groups[1]; len(rows.rows)+len(located.touches) > 0; fresh, located = located, fresh {
		p.fill(fresh, &rows)
		p.lines.Issue()
		p.prefetchRecords(located)
		p.prefetchSlots(fresh)
		p.lines.Issue()
		records += len(located.targets)
		values = p.doTouches(values, located)
	}
	return p.output.end(values), records
}

func (p *pipeline) fill(g *group, u *unread) {
	var row event.Row
	for ; len(u.rows) > 0 && len(g.touches) < touchesTogether; u.ordinal++ {
		size, _ := row.Decode(u.rows) // they are well formed
		var verdict *ids.Verdict
		if u.rows = u.rows[size:]; len(u.verdicts) > 0 && u.verdicts[0].Row == u.ordinal {
			verdict, u.verdicts = &u.verdicts[0], u.verdicts[1:]
		}
		for m := p.ownKeys(&row); m != 0; m &= m - 1 {
			switch shape, key := p.rowKeys[m.First()].shape, p.rowKeys[m.First()].key; {
			case shape == nil && u.command.Reading != NoValues:
				p.output.gone = appendGone(p.output.gone, u.ordinal, m.First())
			case shape != nil && (u.command.Reading != NoValues || verdict != nil || shape.Until(row.Event.Time) > p.Horizon):
				g.touches = append(g.touches, touch{})
				t := &g.touches[len(g.touches)-1]
				t.Shape, t.Key, t.command, t.row, t.verdict = shape, key, u.command, u.ordinal, verdict
				p.describe(g, t, &row.Event)
			}
		}
	}
}

// ownKeys puts a row's keys in rowKeys, and returns those of the share. Branching on each would keep their hashing from overlapping.
func (p *pipeline) ownKeys(row *event.Row) (own event.FamilyMask) {
	for m := row.Families; m != 0; m &= m - 1 {
		k := &p.rowKeys[m.First()]
		var bit event.FamilyMask
		if k.shape, k.key = p.Rules.Key(m.First(), &row.Event); p.owns(k.key) {
			bit = 1
		}
		own |= bit << m.First()
	}
	return own
}

// describe fills in the rest of a group's last touch.
func (p *pipeline) describe(g *group, t *touch, e *event.Event) {
	cmd, shape, rules := t.command, t.Shape, p.Rules
	if cmd.Counts || cmd.Reading == ScoredValues {
		t.stored = rules.Describe(&t.Change, e)
	}
	first := len(g.targets)
	g.targets = append(g.targets, target{shape: shape, key: t.Key})
	for m := shape.Leads(t.Features); m != 0; m &= m - 1 {
		if bit := uint8(bits.TrailingZeros8(m)); cmd.Reading != NoValues || shape.Members[bit].Until(t.Time) > p.Horizon {
			t.withMembers, g.targets = t.withMembers|1<<bit, append(g.targets, target{shape: shape.Members[bit], key: rules.Member(&t.Change, bit)})
		}
	}
	t.targets = g.targets[first:]
	for i := range t.targets {
		p.table.prefetchPart(&p.lines, t.targets[i].key)
		p.cold.evicted.prefetchPart(&p.lines, t.targets[i].key)
	}
	if p.Doubts != nil && cmd.Reading != NoValues {
		t.erased = p.Doubts.erasedKey(rules, shape.Family, e)
	}
}

func (p *pipeline) prefetchSlots(g *group) {
	for i := range g.targets {
		p.table.prefetchSlot(&p.lines, g.targets[i].key)
		p.cold.evicted.prefetchCell(&p.lines, g.targets[i].key)
	}
}

func (p *pipeline) prefetchRecords(g *group) {
	for i := range g.targets {
		var resident bool
		x := &g.targets[i]
		if x.hint, resident = p.table.prefetchEntry(&p.lines, x.key); !resident {
			p.cold.Prefetch(&p.lines, p.cold.sought(tableOf(x.shape), x.key))
		}
	}
}

// doTouches empties a group.
func (p *pipeline) doTouches(values []byte, g *group) []byte {
	p.load(g)
	for i := range g.touches {
		t := &g.touches[i]
		plain := t.verdict == nil && t.provided && p.Doubts == nil // it needs nothing more
		if len(p.queues.byKey) > 0 && p.queues.byKey[t.Key] != nil || !plain && !p.cold.ready(t) {
			p.queues.add(t)
		} else {
			values, p.hits = p.do(values, t), p.hits+1
		}
	}
	clear(g.touches)
	g.touches, g.targets = g.touches[:0], g.targets[:0]
	return values
}

// load fetches the rest of a group's resident records from RAM, and the others from the runs, each in one batch. Those whose
// blocks are cached are resident before their touches are done, which so never wait in a queue. Nothing is evicted in between.
func (p *pipeline) load(g *group) {
	before := p.cold.loads
	for i := range g.touches {
		t := &g.touches[i]
		t.provided = t.Shape.Resettable == 0 // or else its record names the steps that a read needs
		for n := range t.targets {
			x := &t.targets[n]
			if e := p.table.findFrom(x.key, x.hint).entry; e != nil {
				e.prefetchRest(&p.lines)
			} else if !p.cold.lacks(x.shape, x.key) {
				t.provided = false
			}
		}
	}
	p.lines.Issue()
	if p.cold.loads > before {
		p.cold.collect()
	}
}
