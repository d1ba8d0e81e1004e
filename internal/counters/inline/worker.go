package inline

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// touchesTogether have their cache misses overlapped.
	touchesTogether = 48
	// bytesPerTurn of rows take about 100 µs, after which the thread's other tasks get their turn.
	bytesPerTurn = 16 << 10
	outputRoom   = 32 << 10
)

// A worker owns a share of the keys. All but shared belongs to its thread.
type worker struct {
	host            host.Loop
	number, workers int
	task, done      host.Task
	failed          func(error)

	*Setting
	last    *Command
	table   table
	cold    coldKeys
	queues  queues
	sweeper sweeper
	hot     hotKeys
	hits    int64
	stopped bool

	touches []touch
	members []event.Hash // the touches'
	output  []byte
	editor  record.Editor
	edited  []byte

	_      [prefetch.LineSize]byte
	shared struct {
		passed                              atomic.Uint64
		late                                atomic.Pointer[lateValues]
		loaded                              atomic.Pointer[load]
		keys, bytes, hits, loads, evictions atomic.Int64
	}
	_ [prefetch.LineSize]byte
}

// A touch is what one row means to one key.
type touch struct {
	record.Change
	command *Command
	row     int
	verdict *ids.Verdict // nil for the only copy of an id
	stored  bool         // false if the key has been erased since the event

	withMembers uint8        // the distinct features whose members it needs
	members     []event.Hash // their keys
	erased      *erasedKey
	overtaken   bool        // it has waited until the runs may no longer show what an erasure did to its key
	correction  *Correction // in place of a row
}

func (w *worker) init(first *Setting) {
	w.Setting, w.cold.evictedThrough = first, first.Runs.Through()
	w.cold.runs, w.cold.loading, w.queues.byKey = first.Runs, map[event.Hash][]event.Hash{}, map[event.Hash]*queue{}
}

func (w *worker) owns(key event.Hash) bool {
	return int(uint64(key.Lo)*uint64(w.workers)>>32) == w.number
}

func (w *worker) work() {
	if w.stopped {
		return
	}
	w.installLoaded()
	w.retryWaiting()
	for turn := 0; ; {
		cmd := w.last.next.Load()
		if cmd == nil || w.stopped {
			break
		} else if turn >= bytesPerTurn {
			w.task.Wake()
			break
		}
		w.last, turn = cmd, turn+len(cmd.Rows)
		w.carryOut(cmd)
		w.shared.passed.Add(1)
		w.done.Wake()
	}
	w.shared.hits.Store(w.hits)
	w.shared.keys.Store(int64(w.table.keys))
	w.shared.bytes.Store(w.table.bytes())
}

func (w *worker) carryOut(cmd *Command) {
	if cmd.Setting != w.Setting {
		w.Setting, w.cold.runs = cmd.Setting, cmd.Runs.Covering(w.cold.evictedThrough)
	}
	if cmd.each != nil {
		cmd.each(w)
		return
	}
	if cap(w.output) < len(cmd.Rows) {
		w.output = make([]byte, 0, max(outputRoom, len(cmd.Rows)))
	}
	now := w.host.Now()
	w.hot.renew(now)
	var row event.Row
	var lines prefetch.List
	rows, verdicts, ordinal := cmd.Rows, cmd.Verdicts, 0
	prefetchRows(rows)
	for ; len(rows) > 0; ordinal++ {
		size, _ := row.Decode(rows) // they are well formed
		rows = rows[size:]
		var verdict *ids.Verdict
		if len(verdicts) > 0 && verdicts[0].Row == ordinal {
			verdict, verdicts = &verdicts[0], verdicts[1:]
		}
		for m := row.Families; m != 0; m &= m - 1 {
			w.addTouch(&lines, cmd, &row.Event, m.First(), ordinal, verdict)
		}
		if len(w.touches) >= touchesTogether || len(rows) == 0 {
			prefetchRows(rows)
			lines.Issue()
			w.doTouches()
		}
	}
	cmd.sections[w.number], w.output = slices.Clip(w.output), w.output[len(w.output):]
	w.startLoads()
	w.sweep(ordinal, now)
}

// prefetchRows fetches the next rows from the loop's cache.
func prefetchRows(rows []byte) {
	var lines prefetch.List
	lines.ReadBytes(rows[:min(len(rows), 2<<10)])
	lines.Issue()
}

func (w *worker) addTouch(lines *prefetch.List, cmd *Command, e *event.Event, slot uint8, row int, verdict *ids.Verdict) {
	shape, key := w.Rules.Key(slot, e)
	if !w.owns(key) {
		return
	}
	if shape == nil {
		if cmd.Reading != NoValues {
			w.output = appendGone(w.output, row, slot)
		}
		return
	}
	if cmd.Reading == NoValues && verdict == nil && shape.Until(e.Time) <= w.Horizon {
		return
	}
	w.touches = append(w.touches, touch{})
	t := &w.touches[len(w.touches)-1]
	t.Shape, t.Key, t.command, t.row, t.verdict = shape, key, cmd, row, verdict
	if cmd.Counts || cmd.Reading == ScoredValues {
		t.stored = w.Rules.Describe(&t.Change, e)
	}
	w.table.prefetchPart(lines, key)
	first := len(w.members)
	for m := t.Features & shape.Distinct; m != 0; m &= m - 1 {
		if bit := uint8(bits.TrailingZeros8(m)); cmd.Reading != NoValues || shape.Members[bit].Until(t.Time) > w.Horizon {
			t.withMembers, w.members = t.withMembers|1<<bit, append(w.members, w.Rules.Member(&t.Change, bit))
			w.table.prefetchPart(lines, w.members[len(w.members)-1])
		}
	}
	if t.members = w.members[first:]; w.Doubts != nil && cmd.Reading != NoValues {
		t.erased = w.Doubts.erasedKey(w.Rules, shape.Family, e)
	}
}

func (w *worker) doTouches() {
	var lines prefetch.List
	for i := range w.touches {
		w.table.prefetchSlot(&lines, w.touches[i].Key)
	}
	for _, member := range w.members {
		w.table.prefetchSlot(&lines, member)
	}
	lines.Issue()
	for i := range w.touches {
		t := &w.touches[i]
		w.prefetchRecord(&lines, runs.Keys, t.Key)
		for _, member := range t.members {
			w.prefetchRecord(&lines, runs.Members, member)
		}
	}
	lines.Issue()
	for i := range w.touches {
		if t := &w.touches[i]; len(w.queues.byKey) > 0 && w.queues.byKey[t.Key] != nil || !w.ready(t) {
			w.enqueue(t)
		} else {
			w.output, w.hits = w.do(w.output, t), w.hits+1
		}
	}
	clear(w.touches)
	w.touches, w.members = w.touches[:0], w.members[:0]
}

func (w *worker) prefetchRecord(lines *prefetch.List, t runs.Table, key event.Hash) {
	if !w.table.prefetchEntry(lines, key) {
		w.cold.runs.Prefetch(lines, t, key, w.Horizon)
	}
}

func (w *worker) stop() {
	w.table.release()
	w.stopped, w.queues, w.cold = true, queues{}, coldKeys{}
}
