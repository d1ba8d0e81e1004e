package shardlog

import (
	"cmp"
	"errors"

	"example.com/velocity/internal/platform/host"
)

// An Edit returns the data that replaces an entry's, or nil to keep it.
type Edit func(Entry) []byte

// Then returns an edit that makes this one's changes, and then another's. Either may be nil.
func (first Edit) Then(second Edit) Edit {
	return func(e Entry) (data []byte) {
		for _, edit := range [...]Edit{first, second} {
			if edit == nil {
				continue
			}
			if edited := edit(e); edited != nil {
				data, e.Data = edited, edited
			}
		}
		return data
	}
}

func unedited(Entry) []byte { return nil }

// Roll ends the active file, and returns the number of the new one. All that was written so far is in earlier files.
func (l *Log) Roll() (number uint64, err error) {
	err = l.change(func(v view) error {
		if v.active.size == 0 {
			return nil
		}
		return l.roll(v)
	})
	return l.view.Load().active.number, err
}

// A Rewriting passes the entries of some files through an edit, and leaves no other entries of those files on disk.
// It seals the loose ones, which may hold overwritten entries, and those others that the edit changes.
// Once it has begun, Pack must make the same changes.
type Rewriting struct {
	Before uint64 // the number of the first file that it leaves alone
	Edit   Edit
	// Keys are what a segment's entry has if the edit changes it.
	Keys Keys

	begun bool
	next  uint64 // the least number of a file that it has yet to do
}

// filesInStep is about how many files' worth one call of Rewrite reads.
const filesInStep = filesInSegment / 4

// Rewrite takes a step, and reports whether all is done. It does nothing while the files have uncommitted entries, or a Seal or Pack is running.
func (a *Archive) Rewrite(r *Rewriting, pace func()) (done bool, _ error) {
	v := a.log.view.Load()
	if before := v.position(r.Before); before > 0 && v.end(before-1) > v.state.Commit+1 {
		return false, nil
	}
	err := a.alone(func() (err error) {
		if !r.begun {
			err = a.dropDrafts(pace)
			r.begun = err == nil
		}
		for left := filesInStep * a.log.options.FileSize; left > 0 && err == nil; {
			v = a.log.view.Load()
			i := v.position(r.next)
			if i >= v.position(r.Before) {
				done, err = a.hasOnlyListedFiles()
				return err
			}
			err = a.rewriteFile(v, i, r, &left, pace)
		}
		return err
	})
	return done, err
}

// LargestSegment returns the room that a Rewrite may need for a segment.
func (a *Archive) LargestSegment() (size int64) {
	v := a.log.view.Load()
	for i := range v.packed {
		size = max(size, v.full[i].size)
	}
	return size
}

// hasOnlyListedFiles reports false if an Expire has yet to remove its files.
func (a *Archive) hasOnlyListedFiles() (only bool, _ error) {
	err := a.log.change(func(view) error { // a stopped log may have left some
		only = a.log.expiring.Load() == 0
		return nil
	})
	unfreed := a.freeAll() // even if the log has stopped
	return only, cmp.Or(err, unfreed)
}

// rewriteFile takes what it reads off left. It stays at the file if the log changed in a way that calls for another look.
func (a *Archive) rewriteFile(v *view, i int, r *Rewriting, left *int64, pace func()) error {
	f, clean, keys := &v.full[i], false, r.Keys
	if !f.segment { // a draft's index is of the edited entries, and says nothing of its files
		keys = nil
	}
	spans, err := a.log.Find(keys, Span{From: f.first, To: v.end(i) - 1}, func() error {
		*left -= min(bytesPerKey, a.log.options.FileSize/filesInSegment)
		pace()
		return nil
	})
	if err == nil && !f.loose {
		clean, err = a.staysAsItIs(spans, r.Edit, left, pace)
	}
	if err == nil && !clean {
		*left -= f.size
		if err = a.dropPruned(nil, pace); err == nil { // that may be a copy of it
			err = a.freeAll()
		}
	}
	switch {
	case err != nil || clean:
	case f.segment && !f.loose:
		clean, err = a.rewriteSegment(*f, v.end(i), r.Edit, spans, pace)
	default:
		clean, err = a.writeAgain(v, i, r.Edit, pace)
	}
	if clean {
		r.next = f.number + 1
	}
	if overtaken(err) {
		return nil
	}
	return err
}

var errEdited = errors.New("the edit changes an entry")

func (a *replacer) staysAsItIs(spans []Span, edit Edit, left *int64, pace func()) (_ bool, err error) {
	unpaced := 0
	for ; len(spans) > 0 && err == nil; spans = spans[1:] {
		err = a.log.ScanAs(host.Batch, spans[0].From, spans[0].To, func(e Entry) error {
			*left, unpaced = *left-int64(len(e.Data)), unpaced+len(e.Data)
			if unpaced >= pieceSize {
				unpaced = 0
				pace()
			}
			if edit(e) != nil {
				return errEdited
			}
			return nil
		})
	}
	if errors.Is(err, errEdited) {
		return false, nil
	}
	return err == nil, err
}
