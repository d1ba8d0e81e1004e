package amend

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
)

// idsPerStep take about 100 µs to judge twice.
const idsPerStep = 8

// A retrial judges some ids under the former erasures and under all, and keeps the difference.
type retrial struct {
	*Job
	former, present *ids.Index
	differences     []record.Change
	// These are for the ids that are listed by name. Other copies of those may decide now, and a name is made of its key.
	relisted []tiers.Entry
	unnamed  map[event.Hash]bool
	span     tiers.Info
}

// rejudge takes the ids of the erased rows in some entries, but for those that an earlier batch has had.
func (j *Job) rejudge(entries []uint64) error {
	sought, err := j.contested(entries)
	if err != nil || len(sought) == 0 {
		return err
	}
	j.Rejudged = true
	all, err := Copies(j.Job, sought)
	if err != nil {
		return err
	}
	r := retrial{
		Job: j, former: ids.New(noOlder{}, offheap.ForJobs), present: ids.New(noOlder{}, offheap.ForJobs),
		unnamed: map[event.Hash]bool{}, span: tiers.Info{After: j.Through, Through: j.Through, First: math.MaxInt64},
	}
	defer r.former.Free()
	defer r.present.Free()
	for i := range all {
		if !j.hadEarlier(all[i].Copies, entries[0]) {
			r.judge(&all[i])
		}
		if i%idsPerStep == 0 {
			if err := j.Pace(); err != nil {
				return err
			}
		}
	}
	if err := j.add(fold.WriteChanges(j.current(), j.info(), r.differences)); err != nil {
		return err
	}
	return r.relist()
}

// matters leaves out the guests that the tiers may have stopped listing, which change no figure any more.
func (j *Job) matters(row *event.Row) bool {
	return j.concerns(&row.Event) && (row.Flags != 0 || row.Event.Time+j.Rules.Defs.NeededFor(row) >= j.Policy.Horizon)
}

func (j *Job) hadEarlier(copies []ids.Copy, first uint64) bool {
	return slices.ContainsFunc(copies, func(c ids.Copy) bool { return c.Index < first && j.matters(decoded(c)) })
}

func decoded(c ids.Copy) *event.Row {
	row := new(event.Row)
	_, _ = row.Decode(c.Row) // it has been decoded before
	return row
}

// noOlder is for an index that is given all of an id's copies.
type noOlder struct{}

func (noOlder) Probe(probes []ids.Probe) {
	for i := range probes {
		probes[i].Maybe = false
	}
}

func (r *retrial) judge(id *ids.Found) {
	var rows []byte
	gone, fresh := map[event.Hash]bool{}, map[event.Hash]bool{}
	for _, c := range id.Copies {
		rows = append(rows, c.Row...)
		r.noteKeys(decoded(c), id.HasNames, gone, fresh)
	}
	r.Notice(rows)
	var net tally
	r.former.Keep, r.present.Keep = func(event.Hash, uint64) {}, func(key event.Hash, index uint64) {
		if id.HasNames {
			r.relisted = append(r.relisted, tiers.Entry{Key: key, Index: index})
		}
	}
	eachChange(r.former, r.formerRules, id.Copies, func(c record.Change, bit uint8) {
		if !c.Trace && !gone[c.Key] && c.Shape.Distinct>>bit&1 != 0 && !r.hasErasedMember(&c, bit) {
			c.Undo = !c.Undo
			net.add(c)
		}
	})
	eachChange(r.present, r.Rules, id.Copies, func(c record.Change, _ uint8) {
		switch {
		case !fresh[c.Key] && c.Shape.OfMembers()&c.Features == 0:
		case c.Trace:
			r.differences = append(r.differences, c)
		case fresh[c.Key] || c.Shape.Distinct&c.Features != 0:
			net.add(c)
		}
		if c.Undo && fresh[c.Key] { // the tally leaves nothing of that copy, but a later erasure goes by the key's newest time
			r.differences = append(r.differences, record.Change{Shape: c.Shape, Key: c.Key, ID: c.ID, Time: c.Time, Trace: true})
		}
	})
	r.differences = net.appendTo(r.differences)
}

// noteKeys notes those of a copy that the erasures give another hash: the former ones, and the ones that it has now.
func (r *retrial) noteKeys(row *event.Row, named bool, gone, fresh map[event.Hash]bool) {
	e := &row.Event
	if named {
		r.span.First, r.span.Last, r.span.Version = min(r.span.First, e.Time), max(r.span.Last, e.Time), max(r.span.Version, e.Version)
	}
	for _, c := range r.formerRules.AppendChanges(nil, row) {
		_, next := r.Rules.Key(c.Shape.Group.Slot, e)
		if next == c.Key {
			continue
		}
		gone[c.Key], fresh[next] = true, true
		if named {
			r.unnamed[ids.NameOf(e, &c)] = true
		}
	}
}

// eachChange visits what the copies of one id come to, a feature at a time. A key's own trace comes with the bit 8.
func eachChange(index *ids.Index, rules *record.Rules, copies []ids.Copy, visit func(c record.Change, bit uint8)) {
	var id event.Hash
	for _, one := range copies {
		row := decoded(one)
		changes := rules.AppendChanges(nil, row)
		if verdicts := index.Add(nil, &ids.Batch{Rows: one.Row, Index: one.Index}, rules, 0); len(verdicts) > 0 {
			changes = verdicts[0].Changes
		}
		for _, c := range changes {
			eachFeature(c, visit)
		}
		id = row.Event.Copy.ID()
	}
	index.End(id)
}

func eachFeature(c record.Change, visit func(c record.Change, bit uint8)) {
	if c.Trace && c.Features == 0 {
		visit(c, 8)
	}
	for m := c.Features; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		one := record.Change{Shape: c.Shape, Key: c.Key, ID: c.ID, Time: c.Time, Features: 1 << bit, Undo: c.Undo, Trace: c.Trace}
		if f := c.Shape.Group.Features[bit]; f.Of != "" {
			one.Operands[f.Operand] = c.Operands[f.Operand]
		}
		visit(one, bit)
	}
}

// A tally adds up changes, so that one which is taken back leaves nothing.
type tally struct {
	order []record.Change
	times map[record.Change]int
}

func (t *tally) add(c record.Change) {
	step := 1
	if c.Undo {
		step, c.Undo = -1, false
	}
	if t.times == nil {
		t.times = map[record.Change]int{}
	}
	if _, known := t.times[c]; !known {
		t.order = append(t.order, c)
	}
	t.times[c] += step
}

// appendTo relies on a copy's counting at most once.
func (t *tally) appendTo(dst []record.Change) []record.Change {
	for _, c := range t.order {
		if times := t.times[c]; times != 0 {
			c.Undo = times < 0
			dst = append(dst, c)
		}
	}
	return dst
}

// relist takes the erased keys' names out of the tiers, and adds one that lists the named ids afresh.
func (r *retrial) relist() error {
	if len(r.relisted) == 0 {
		return nil
	}
	without, err := r.made.IDs.Without(r.ForTiers(), r.unnamed)
	if err != nil {
		return err
	}
	r.made.IDs.Release()
	r.made.IDs = without
	slices.SortFunc(r.relisted, func(a, b tiers.Entry) int { return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Index, b.Index)) })
	entries := slices.Compact(r.relisted)
	most := int64(len(entries))
	t, err := r.IDFolder.Write(r.ForTiers(), without.Next(r.span), tiers.Counts{Keys: most, Entries: most, Long: most}, func(visit func(tiers.Entry)) error {
		for _, e := range entries {
			visit(e)
		}
		return nil
	})
	if err == nil {
		r.made.IDs = append(r.made.IDs, t)
	}
	return err
}
