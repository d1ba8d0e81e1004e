package shardlog

import "slices"

// A Pruning has each segment written again at some ages, without what is no longer needed by then.
type Pruning struct {
	// Before is an index that a segment's entries must all be before.
	Before uint64
	// Now is the log time that Ages count back from, and that Edit goes by. Segments from before Since aren't worth it.
	Now, Since int64
	Ages       []int64
	Edit       Edit
	// The segments that have entries of the Aged spans are also written again at AgedAt.
	Aged   []Span
	AgedAt []int64
	// EditChangedAt is the log time from which Edit takes out more. Once that has come, earlier prunings count for nothing.
	EditChangedAt int64
}

func (p *Pruning) isDue(v *view, i int) bool {
	f := &v.full[i]
	prunedAtAge := f.prunedAtAge
	if f.time < p.EditChangedAt-prunedAtAge && p.EditChangedAt <= p.Now {
		prunedAtAge = 0
	}
	isReached := func(age int64) bool { return prunedAtAge < age && age <= p.Now-f.time }
	isAged := func(s Span) bool { return s.From < v.end(i) && f.first <= s.To }
	return f.segment && f.time >= p.Since && v.end(i) <= p.Before &&
		(slices.ContainsFunc(p.Ages, isReached) || slices.ContainsFunc(p.AgedAt, isReached) && slices.ContainsFunc(p.Aged, isAged))
}

// A prunedDraft is a segment that is being written again.
type prunedDraft struct {
	*segmentWriter
	old file
	end uint64
}

// pruningSteps returns how many calls of Prune a segment takes.
func (a *pruner) pruningSteps(f *file) uint64 { return uint64(f.size/a.log.options.FileSize + 1) }

// Prunable returns about how many calls of Prune have something to do, and the room that they may need.
func (a *pruner) Prunable(p Pruning) (steps int, room int64) {
	v := a.log.view.Load()
	for i := range v.packed {
		if p.isDue(v, i) {
			steps, room = steps+int(a.pruningSteps(&v.full[i])), max(room, v.full[i].size)
		}
	}
	if a.pruned.Load() != nil {
		return max(steps, 1), 0
	}
	return steps, room
}

// Prune takes about a file's worth of the oldest segment that is due through the edit. Otherwise it is like Pack.
func (a *pruner) Prune(p Pruning, pace func()) error {
	return a.alone(func() error {
		d, err := a.beginPruning(&p)
		if d == nil {
			return err
		}
		if !a.log.view.Load().lists(&d.old) {
			return a.dropPruned(nil, pace)
		}
		err = d.copy(min(d.next+(d.end-d.old.first)/a.pruningSteps(&d.old)+1, d.end), p.Edit, pace)
		if err == nil && d.next < d.end {
			return nil
		} else if err == nil {
			err = d.finish(pace)
		}
		if err != nil {
			return a.dropPruned(err, pace)
		}
		a.pruned.Store(nil)
		_, err = a.replace([]file{d.old}, d.file, pace)
		return err
	})
}

// beginPruning returns the draft that is under way, a new one, or nil.
func (a *pruner) beginPruning(p *Pruning) (*prunedDraft, error) {
	v := a.log.view.Load()
	for i := 0; i < v.packed && a.pruned.Load() == nil; i++ {
		if !p.isDue(v, i) {
			continue
		}
		w, err := a.newSegmentWriter(&v.full[i])
		if err != nil {
			return nil, err
		}
		w.file.prunedAtAge = p.Now - w.file.time
		a.pruned.Store(&prunedDraft{w, v.full[i], v.end(i)})
	}
	return a.pruned.Load(), nil
}

func (a *pruner) dropPruned(cause error, pace func()) error {
	d := a.pruned.Swap(nil)
	if d == nil {
		return nil
	}
	return d.discard(cause, pace)
}
