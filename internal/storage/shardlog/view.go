package shardlog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/storage/vfs"
)

// A view is the log at one moment. Once published it never changes: later views may append to its slices,
// which it doesn't see, and copy them before any other change.
type view struct {
	seq     uint64
	state   State
	last    uint64
	terms   []termRun // the first starts at or before first()-1
	full    []file    // oldest first
	active  file
	marks   []mark // of the active file
	columns bool   // its pieces may be in columns, and its segments joined
	opened  int64  // the log time of the active file's first frame

	unpacked  int64 // the bytes of the entries written to the active file
	nextLoose int   // the oldest loose file among the full ones, or -1
	packed    int   // how many of them there are up to the last segment
}

// A termRun says that entries have this term, from index first until the next run.
type termRun struct{ first, term uint64 }

// A file holds the entries from first up to the next file's first. Any later ones in it were overwritten.
type file struct {
	number, salt uint64
	first        uint64
	time         int64 // a log time that follows all its entries, or undated
	size         int64
	indexOffset  int64 // where a full file's marks are stored
	loose        bool  // it is to be sealed: it has overwritten entries or another file's, is mostly waste, or is of version 1
	sealed       bool
	revision     uint64 // how often a sealed file has been rewritten

	segment              bool  // it is sealed too. Its marks locate chapters, which are the marks of its blocks
	keysOffset, keyPages int64 // a segment's index of keys, which ends at indexOffset
	prunedAtAge          int64 // how long after its time a segment was last pruned

	// A joined segment's blocks are in so many full files, whose numbers count up from its own. Its offsets run through those first.
	parts     int
	partsSize int64
}

// A mark locates the entries from first up to the next mark's first, as for a file. They are in a piece,
// which can be checked without the rest of its batch, or in a frame: a block of a segment, or a batch of version 1.
type mark struct {
	first        uint64
	offset, size int64
	piece        bool
	checksum     uint32 // of a piece
}

const (
	plainSuffix   = ".log"
	sealedSuffix  = ".sealed"
	segmentSuffix = ".segment"
	joinedSuffix  = ".joined"
)

// A fileID tells a file from any that takes its place.
type fileID struct {
	number, salt, revision uint64
	sealed, segment        bool
}

func (f *file) id() fileID { return fileID{f.number, f.salt, f.revision, f.sealed, f.segment} }

func (f *file) name() string {
	suffix := plainSuffix
	switch {
	case f.partsSize > 0:
		suffix = joinedSuffix
	case f.segment:
		suffix = segmentSuffix
	case f.sealed:
		suffix = sealedSuffix
	}
	if f.revision > 0 {
		return fmt.Sprintf("%016x-%d%s", f.number, f.revision, suffix)
	}
	return fmt.Sprintf("%016x%s", f.number, suffix)
}

// tempName is the name until the manifest is about to list the file. A segment has it before it is known to be joined.
func (f *file) tempName() string {
	whole := f.copied()
	return whole.name() + vfs.TempSuffix
}

// file numbers the full files from 0, with the active one after them.
func (v *view) file(i int) *file {
	if i == len(v.full) {
		return &v.active
	}
	return &v.full[i]
}

func (v *view) first() uint64 { return v.file(0).first }

// end returns the index after the last live entry of file i.
func (v *view) end(i int) uint64 {
	if i == len(v.full) {
		return v.last + 1
	}
	return v.file(i + 1).first
}

// locate returns the file that holds an index of the log.
func (v *view) locate(index uint64) int {
	return sort.Search(len(v.full), func(i int) bool { return v.end(i) > index })
}

// position returns the first full file that has at least some number, or else the active one.
func (v *view) position(number uint64) int {
	return sort.Search(len(v.full), func(i int) bool { return v.full[i].number >= number })
}

// lists reports whether a file of an earlier view is still part of the log.
func (v *view) lists(f *file) bool { return v.file(v.position(f.number)).id() == f.id() }

// runsBefore counts the term runs that start before an index.
func (v *view) runsBefore(index uint64) int {
	return sort.Search(len(v.terms), func(i int) bool { return v.terms[i].first >= index })
}

func (v *view) term(index uint64) (uint64, bool) {
	if index < v.first()-1 || index > v.last {
		return 0, false
	}
	return v.terms[v.runsBefore(index+1)-1].term, true
}

// record notes a batch that is stored at offset in the active file.
func (v *view) record(b *batch, offset, size int64) {
	if offset == 0 {
		v.opened = b.state.Time
	}
	if b.state.Time > v.state.Time {
		v.date(b.state.Time)
	}
	v.seq, v.active.size = b.seq, offset+size
	v.setState(b.state)
	if len(b.entries) == 0 {
		return
	}
	first := b.entries[0].Index
	if first <= v.last {
		v.cut(first)
	}
	v.marks, v.unpacked = append(v.marks, b.marks...), v.unpacked+b.unpacked
	for _, e := range b.entries {
		if v.terms[len(v.terms)-1].term != e.Term {
			v.terms = append(v.terms, termRun{e.Index, e.Term})
		}
		v.last = e.Index
	}
}

// undated is the time of a full file that no later entry has dated yet.
const undated = math.MaxInt64

// date gives a new log time to the files whose entries were all committed before it. An entry need not carry a time,
// so the log time at which it was written can be far older than it is.
func (v *view) date(logTime int64) {
	for i := len(v.full) - 1; i >= 0 && v.full[i].time == undated; i-- {
		if v.end(i) <= v.state.Commit+1 {
			v.full = slices.Clone(v.full)
			v.full[i].time = logTime
		}
	}
}

func (v *view) setState(s State) {
	if s.Meta == nil {
		s.Meta = v.state.Meta
	} else {
		s.Meta = slices.Clone(s.Meta)
	}
	s.Note = slices.Clone(s.Note)
	v.state = s
}

// cut drops the entries from an index on.
func (v *view) cut(index uint64) {
	v.active.loose = v.active.loose || len(v.marks) > 0
	v.terms = slices.Clip(v.terms[:max(1, v.runsBefore(index))])
	v.marks = slices.Clip(v.marks[:sort.Search(len(v.marks), func(i int) bool { return v.marks[i].first >= index })])
	if index < v.active.first {
		v.full = slices.Clone(v.full)
		for i := len(v.full); i >= 0 && v.file(i).first > index; i-- {
			if v.file(i).first = index; i > 0 {
				v.full[i-1].loose = true
			}
		}
		v.survey()
	}
}

// checkInvariants checks what the fields' comments say, and what the searches rely on.
func (v *view) checkInvariants() {
	for i := range v.full {
		f, next := v.file(i), v.file(i+1)
		invariant.Check(f.number+uint64(max(f.parts, 1)) <= next.number && f.first <= next.first, "log file %x is out of order", f.number)
		invariant.Check(f.sealed || !f.segment, "segment %x isn't sealed", f.number)
	}
	invariant.Check(v.active.first <= v.last+1, "the active file starts at %d, and the log ends at %d", v.active.first, v.last)
	invariant.Check(v.terms[0].first < v.first(), "the term of the entry before %d is unknown", v.first())
	termsAscend := slices.IsSortedFunc(v.terms, func(a, b termRun) int { return cmp.Compare(a.first, b.first) })
	invariant.Check(termsAscend, "the log's runs of terms are out of order")

	surveyed := *v
	surveyed.survey()
	invariant.Check(v.nextLoose == surveyed.nextLoose && v.packed == surveyed.packed, "the log's files changed without a survey")
}

// survey must follow a change to the list of full files, or to which are loose.
func (v *view) survey() {
	v.nextLoose = slices.IndexFunc(v.full, func(f file) bool { return f.loose })
	v.packed = len(v.full)
	for v.packed > 0 && !v.full[v.packed-1].segment {
		v.packed--
	}
}
