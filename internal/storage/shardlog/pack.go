package shardlog

import (
	"errors"
	"slices"
	"sort"
	"time"
)

// A Packing says which files may go into segments, and how large those may be.
type Packing struct {
	// Before is an index that a file's entries must all be before.
	Before uint64
	// Since is the log time of the oldest file that is worth packing. A segment is begun again if any of its files expires.
	Since int64
	// Size bounds a segment's entries, unpacked. Until it is finished, about a seventh as much memory holds their keys.
	Size int64
	// Span bounds the log time from the end of a segment's first file to the end of its last.
	Span time.Duration
	// Scrub returns an edit that takes out what no segment may have, or nil. It may be nil itself.
	Scrub func() Edit
	// Edit, unless nil, takes from the entries that are copied what they need only until they are EditedAge old.
	// So a segment that either edit has changed waits for that age, beside its files.
	Edit      Edit
	EditedAge time.Duration
}

func (p *Packing) scrub() Edit {
	if p.Scrub == nil {
		return nil
	}
	return p.Scrub()
}

// A draft is a segment under way. Its files stay in the log until it is finished, so a restart only has to begin it again.
type draft struct {
	*segmentWriter
	last  uint64 // the number of the last file that it has
	began int64  // the time of the first
	joins bool   // its files become its parts, and aren't copied

	replacesAt int64 // the log time from which it may take their place
}

// Packable returns about how many calls of Pack have something to do.
func (a *packer) Packable(p Packing) int {
	v, d := a.log.view.Load(), a.draft.Load()
	from, to := v.packable(a.newestDraft(), p)
	if d != nil && (d.due(v, p) || d.files(v) == nil) || a.waitHasEnded(v) {
		return max(to-from, 1)
	}
	return to - from
}

// packable returns a range of the full files.
func (v *view) packable(d *draft, p Packing) (from, to int) {
	rest := v.full[v.packed:]
	from = v.packed + sort.Search(len(rest), func(i int) bool {
		if d != nil {
			return rest[i].number > d.last
		}
		return rest[i].time >= p.Since
	})
	return from, from + sort.Search(len(v.full)-from, func(i int) bool {
		return v.full[from+i].time == undated || v.end(from+i) > min(p.Before, v.state.Commit+1)
	})
}

// files returns those that the draft has, or nil if the log has dropped any. Some may have been sealed since, unless they are its parts.
func (d *draft) files(v *view) []file {
	from := v.position(d.file.number)
	if v.file(from).number != d.file.number {
		return nil
	}
	files := v.full[from:v.position(d.last+1)]
	if d.joins && slices.ContainsFunc(files, func(f file) bool { return f.sealed || f.loose }) {
		return nil
	}
	return files
}

// due reports that the next file is too late for the draft.
func (d *draft) due(v *view, p Packing) bool {
	next := v.state.Time
	if i := v.position(d.last + 1); i < len(v.full) {
		next = min(next, v.full[i].time)
	}
	return next-d.began >= p.Span.Milliseconds()
}

// Pack adds one file to the segment under way. Once that is full, it takes the place of its files.
// Pack calls pace between steps, with no lock held, and returns at once if a Seal or Rewrite is running.
// Unless it failed in changing the folder, a failure leaves the log as it was, and usable.
func (a *packer) Pack(p Packing, pace func()) error {
	return a.alone(func() error {
		v, d := a.log.view.Load(), a.draft.Load()
		if a.waitHasEnded(v) {
			return a.endWaits(pace)
		}
		if d != nil && (d.due(v, p) || d.files(v) == nil) {
			return a.finishDraft(pace)
		}
		i, end := v.packable(a.newestDraft(), p)
		if i == end {
			return nil
		}
		joins, err := a.joins(d, v, i, p, pace)
		switch {
		case overtaken(err):
			return nil
		case err != nil:
			return err
		case d != nil && d.joins != joins:
			return a.finishDraft(pace)
		case d == nil:
			w, err := a.newSegmentWriter(&v.full[i])
			if err != nil {
				return err
			}
			d = &draft{segmentWriter: w, began: v.full[i].time, joins: joins}
		}
		if err := a.addToDraft(*d, v, i, p, pace); err != nil {
			return a.dropDraft(err, pace)
		}
		if d.unpacked+a.log.options.FileSize > min(p.Size, filesInSegment*a.log.options.FileSize) {
			return a.finishDraft(pace)
		}
		return nil
	})
}

// addToDraft stores a copy of the draft that has file i too, also if that fails.
func (a *packer) addToDraft(d draft, v *view, i int, p Packing, pace func()) error {
	defer a.draft.Store(&d)
	d.last = v.full[i].number
	if d.joins {
		return d.join(&v.full[i], v.end(i), pace)
	}
	edit := p.scrub().Then(p.Edit)
	return d.copy(v.end(i), func(e Entry) []byte {
		edited := edit(e)
		if edited != nil {
			d.replacesAt = v.full[i].time + p.EditedAge.Milliseconds()
		}
		return edited
	}, pace)
}

// Packing reports whether a segment is under way. It takes about as much of the disk as its files do.
func (a *Archive) Packing() bool { return a.newestDraft() != nil || a.pruned.Load() != nil }

// StopPacking frees that room. With keep, it ends a new segment where it is, for which it first writes about a tenth more.
// Any that would have to wait is deleted.
func (a *Archive) StopPacking(keep bool, pace func()) error {
	return a.alone(func() error {
		if keep {
			return errors.Join(a.dropPruned(nil, pace), a.finishDraft(pace), a.dropWaiting(pace))
		}
		return a.dropDrafts(pace)
	})
}

func (a *packer) finishDraft(pace func()) error {
	d := a.draft.Load()
	if d == nil {
		return nil
	}
	if d.files(a.log.view.Load()) == nil {
		return a.dropDraft(nil, pace)
	}
	if err := d.finish(pace); err != nil {
		return a.dropDraft(err, pace)
	}
	a.waiting.Store(new(append(slices.Clip(a.waitingDrafts()), d)))
	a.draft.Store(nil)
	return a.endWaits(pace)
}

// closeDrafts leaves the files to the next Open, which removes them.
func (a *Archive) closeDrafts() {
	_ = a.alone(func() error { // nothing in them is needed
		if d := a.draft.Swap(nil); d != nil {
			_ = d.close()
		}
		if d := a.pruned.Swap(nil); d != nil {
			_ = d.close()
		}
		a.waiting.Store(nil)
		return nil
	})
}

func (a *Archive) dropDrafts(pace func()) error {
	return errors.Join(a.dropPruned(nil, pace), a.dropDraft(nil, pace), a.dropWaiting(pace))
}

func (a *packer) dropDraft(cause error, pace func()) error {
	d := a.draft.Swap(nil)
	if d == nil {
		return nil
	}
	return d.discard(cause, pace)
}
