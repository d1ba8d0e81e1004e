package inline

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// touchesTogether have their cache misses overlapped.
	touchesTogether = 16
	// bytesPerTurn of rows take about 100 µs, after which the thread's other tasks get their turn. Not so on the loop:
	// it would take in more requests meanwhile, and in long rounds always more than were counted.
	bytesPerTurn = 16 << 10
	outputRoom   = 32 << 10
)

// A worker owns a share of the keys. All but shared belongs to its thread.
type worker struct {
	host            host.Loop
	number, workers int
	task, done      host.Task
	failed          func(error)
	stopping        *atomic.Bool // the crew's

	*Setting
	room       int64 // its share of the Setting's Memory
	last       *Command
	table      table
	cold       coldKeys
	evicted    evictedKeys
	queues     queues
	sweeper    sweeper
	hits       int64
	stopped    bool
	resetParts int // of the table, that the next command's reset has been through

	latestHorizon atomic.Int64 // the loop's, which may be past the Setting's

	rowKeys [feature.MaxFamilies]struct {
		shape *record.Shape
		key   event.Hash
	}
	groups         [3]group
	output         []byte
	editor         record.Editor
	edited, member []byte // room for records
	times          []int64

	_      [prefetch.LineSize]byte
	shared struct {
		late                                       atomic.Pointer[lateValues]
		keys, bytes, hits, loads, reads, evictions atomic.Int64
	}
	_ [prefetch.LineSize]byte
	// The loop reads these for each frame, so they are written only when they change.
	pressure struct{ waiting, excess atomic.Int64 }
	_        [prefetch.LineSize]byte
}

// A touch is what one row means to one key.
type touch struct {
	record.Change
	command *Command
	row     int
	verdict *ids.Verdict // nil for the only copy of an id
	stored  bool         // false if the key has been erased since the event

	withMembers uint8        // the features whose members or steps it needs
	members     []event.Hash // their keys
	loads       []event.Hash // the records that it has had loaded
	provided    bool         // in its group, the key's record and those members needed no load
	erased      *erasedKey
	overtaken   bool        // it has waited until the runs may no longer show what an erasure did to its key
	correction  *Correction // in place of a row
}

// A group is touches that go through the stages of prefetching together.
type group struct {
	touches []touch
	members []event.Hash // the touches'
}

func (w *worker) init(first *Setting) {
	w.evicted.forgottenThrough = first.Runs.Through()
	w.cold.Loader = runs.NewLoader(w.host, w.task.Wake, w.install)
	w.adopt(first)
	w.cold.loading, w.queues.byKey = map[event.Hash][]event.Hash{}, map[event.Hash]*queue{}
	w.cold.awaited = map[event.Hash]bool{}
}

func (w *worker) adopt(s *Setting) {
	w.Setting, w.room = s, min(s.Memory/int64(w.workers), mostHeapBytes)
	w.cold.Use(s.Runs)
}

func (w *worker) owns(key event.Hash) bool {
	return int(uint64(key.Lo)*uint64(w.workers)>>32) == w.number
}

func (w *worker) work() {
	if !w.stopped {
		w.goOnWaiting()
	}
	for turn := 0; ; {
		cmd := w.last.next.Load()
		if cmd == nil || cmd.held.Load() || cmd.reset != nil && !w.readyFor(cmd.reset) {
			break
		} else if turn >= bytesPerTurn && !w.host.WorkersOnLoop() {
			w.task.Wake()
			break
		}
		w.last, turn = cmd, turn+len(cmd.Rows)
		w.carryOut(cmd)
		w.pass(cmd)
	}
	w.evictExcess()
	if p := &w.pressure; p.waiting.Load() != w.queues.touches || p.excess.Load() != w.excess() {
		p.waiting.Store(w.queues.touches)
		p.excess.Store(w.excess())
	}
	w.shared.hits.Store(w.hits)
	w.shared.loads.Store(w.cold.loads)
	w.shared.reads.Store(w.cold.Reads)
	w.shared.evictions.Store(w.sweeper.evictions)
	w.shared.keys.Store(int64(w.table.keys))
	w.shared.bytes.Store(w.table.bytes() + w.evicted.bytes)
}

// goOnWaiting does the queued touches whose wait has ended.
func (w *worker) goOnWaiting() {
	w.queues.spent = 0
	w.collectLoads()
	w.retryWaiting()
	if w.resumePaused(); len(w.queues.paused) > 0 {
		w.task.Wake()
	}
}

func (w *worker) pass(cmd *Command) {
	if cmd.workersLeft.Add(-1) == 0 {
		w.done.Wake()
	}
}

func (w *worker) carryOut(cmd *Command) {
	if w.stopped {
		return
	}
	if cmd.Setting != w.Setting {
		if cmd.Streamed != w.Streamed || cmd.Memory < w.Memory {
			w.sweeper.untried = w.slotsToEvictAll()
		}
		w.adopt(cmd.Setting)
	}
	if cmd.each != nil {
		cmd.each(w)
		return
	}
	if cap(w.output) < len(cmd.Rows) {
		w.output = make([]byte, 0, max(outputRoom, len(cmd.Rows)))
	}
	now := w.host.Now()
	rows := unread{command: cmd, rows: cmd.Rows, verdicts: cmd.Verdicts}
	prefetchRows(rows.rows)
	// One group's slots, and the records of the one before, are on their way while the one before that is done.
	fresh, located, fetched := &w.groups[0], &w.groups[1], &w.groups[2]
	touches := 0
	for len(rows.rows)+len(located.touches)+len(fetched.touches) > 0 {
		var lines prefetch.List
		w.addTouches(&lines, fresh, &rows)
		lines.Issue()
		w.prefetchRecords(&lines, located)
		w.prefetchSlots(&lines, fresh)
		lines.Issue()
		touches += len(fetched.touches) + len(fetched.members)
		w.doTouches(fetched)
		fresh, located, fetched = fetched, fresh, located
	}
	cmd.sections[w.number], w.output = slices.Clip(w.output), w.output[len(w.output):]
	w.collectLoads()
	w.sweep(touches, now)
}

// prefetchRows fetches the next rows from the loop's cache.
func prefetchRows(rows []byte) {
	var lines prefetch.List
	lines.ReadBytes(rows[:min(len(rows), 3<<10)])
	lines.Issue()
}

// unread is what is left of a command's rows.
type unread struct {
	command  *Command
	rows     []byte
	verdicts []ids.Verdict
	ordinal  int
}

func (w *worker) addTouches(lines *prefetch.List, g *group, u *unread) {
	var row event.Row
	for ; len(u.rows) > 0 && len(g.touches) < touchesTogether; u.ordinal++ {
		size, _ := row.Decode(u.rows) // they are well formed
		var verdict *ids.Verdict
		if u.rows = u.rows[size:]; len(u.verdicts) > 0 && u.verdicts[0].Row == u.ordinal {
			verdict, u.verdicts = &u.verdicts[0], u.verdicts[1:]
		}
		for m := w.ownKeys(&row); m != 0; m &= m - 1 {
			switch shape, key := w.rowKeys[m.First()].shape, w.rowKeys[m.First()].key; {
			case shape == nil && u.command.Reading != NoValues:
				w.output = appendGone(w.output, u.ordinal, m.First())
			case shape != nil && (u.command.Reading != NoValues || verdict != nil || shape.Until(row.Event.Time) > w.Horizon):
				g.touches = append(g.touches, touch{})
				t := &g.touches[len(g.touches)-1]
				t.Shape, t.Key, t.command, t.row, t.verdict = shape, key, u.command, u.ordinal, verdict
				w.describe(lines, g, t, &row.Event)
			}
		}
	}
}

// ownKeys puts a row's keys in rowKeys, and returns those that the worker owns. Branching on each would keep their hashing from overlapping.
func (w *worker) ownKeys(row *event.Row) (own event.FamilyMask) {
	for m := row.Families; m != 0; m &= m - 1 {
		k := &w.rowKeys[m.First()]
		var bit event.FamilyMask
		if k.shape, k.key = w.Rules.Key(m.First(), &row.Event); w.owns(k.key) {
			bit = 1
		}
		own |= bit << m.First()
	}
	return own
}

// describe fills in the rest of a group's last touch.
func (w *worker) describe(lines *prefetch.List, g *group, t *touch, e *event.Event) {
	cmd, shape := t.command, t.Shape
	if cmd.Counts || cmd.Reading == ScoredValues {
		t.stored = w.Rules.Describe(&t.Change, e)
	}
	w.prefetchPart(lines, t.Key)
	first := len(g.members)
	for m := t.Features & shape.WithMembers; m != 0; m &= m - 1 {
		if bit := uint8(bits.TrailingZeros8(m)); cmd.Reading != NoValues || shape.Members[bit].Until(t.Time) > w.Horizon {
			t.withMembers, g.members = t.withMembers|1<<bit, append(g.members, w.Rules.Member(&t.Change, bit))
			w.prefetchPart(lines, g.members[len(g.members)-1])
		}
	}
	if t.members = g.members[first:]; w.Doubts != nil && cmd.Reading != NoValues {
		t.erased = w.Doubts.erasedKey(w.Rules, shape.Family, e)
	}
}

func (w *worker) prefetchPart(lines *prefetch.List, key event.Hash) {
	w.table.prefetchPart(lines, key)
	w.evicted.prefetchPart(lines, key)
}

func (w *worker) prefetchSlots(lines *prefetch.List, g *group) {
	for i := range g.touches {
		w.prefetchSlot(lines, g.touches[i].Key)
	}
	for _, member := range g.members {
		w.prefetchSlot(lines, member)
	}
}

func (w *worker) prefetchSlot(lines *prefetch.List, key event.Hash) {
	w.table.prefetchSlot(lines, key)
	w.evicted.prefetchCell(lines, key)
}

func (w *worker) prefetchRecords(lines *prefetch.List, g *group) {
	for i := range g.touches {
		w.prefetchRecord(lines, runs.Keys, g.touches[i].Key)
	}
	for _, member := range g.members {
		w.prefetchRecord(lines, runs.Members, member)
	}
}

// doTouches empties a group.
func (w *worker) doTouches(g *group) {
	allResident := w.evicted.forgottenThrough == 0 && w.evicted.bytes == 0
	if !allResident {
		w.loadFor(g)
	}
	for i := range g.touches {
		t := &g.touches[i]
		plain := t.verdict == nil && (allResident || t.provided && w.Doubts == nil) // it needs nothing more
		if len(w.queues.byKey) > 0 && w.queues.byKey[t.Key] != nil || !plain && !w.ready(t) {
			w.enqueue(t)
		} else {
			w.output, w.hits = w.do(w.output, t), w.hits+1
		}
	}
	clear(g.touches)
	g.touches, g.members = g.touches[:0], g.members[:0]
}

func (w *worker) prefetchRecord(lines *prefetch.List, t runs.Table, key event.Hash) {
	if !w.table.prefetchEntry(lines, key) {
		w.cold.Prefetch(lines, w.sought(t, key))
	}
}

func (w *worker) stop() {
	w.table.release()
	w.evicted.release()
	w.cold.Close()
	w.stopped, w.queues, w.cold = true, queues{}, coldKeys{Loader: w.cold.Loader, loads: w.cold.loads}
}
