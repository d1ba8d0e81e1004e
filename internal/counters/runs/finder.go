package runs

import (
	"math"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/prefetch"
)

// Sought is a record that a read as of Horizon or later needs. No entry after Through has added to it.
type Sought struct {
	Table   Table
	Key     event.Hash
	Horizon int64
	Through uint64
}

// A finder tells which files of a set may have a record. It lists their filters side by side, since every absent key asks several.
type finder struct {
	set  Set
	base *base
	// Nearly all searches go through all the runs, or as far as the last one did that didn't.
	all, older view
	found      []candidate
}

// A view lists the runs that can have a part of what is sought, for the keys of each layer of the base.
type view struct {
	made       bool
	horizon    int64
	through    uint64
	whole, lap [tableCount][]listing
}

type listing struct {
	filter
	candidate
}

// A candidate is a run or a slice, with its position in the set.
type candidate struct {
	*Run
	position int
}

func (s Set) newFinder() finder {
	f := finder{set: s}
	f.base, _ = s.split()
	return f
}

func (f *finder) list(dst []listing, x *Sought, t Table, l *layer) []listing {
	for position, r := range f.set {
		if r.tables[t].neededAt(x.Horizon) && r.After >= l.through && r.After < x.Through {
			dst = append(dst, listing{*r.filterOf(t), candidate{r, position}})
		}
	}
	return dst
}

func (f *finder) renew(v *view, x *Sought) {
	v.made, v.horizon, v.through = true, x.Horizon, x.Through
	for t := range tableCount {
		v.whole[t], v.lap[t] = f.list(v.whole[t][:0], x, t, &f.base.whole), f.list(v.lap[t][:0], x, t, &f.base.lap)
	}
}

// parts returns the slice, or nil, and the runs whose parts add up to a record.
func (f *finder) parts(x *Sought) (slice *Run, later []listing) {
	v := &f.older
	if x.Through == math.MaxUint64 {
		v = &f.all
	}
	if !v.made || v.horizon != x.Horizon || v.through != x.Through {
		f.renew(v, x)
	}
	l := f.base.layerOf(x.Key)
	slice, later = l.sliceOf(x.Key), v.whole[x.Table]
	if l == &f.base.lap {
		later = v.lap[x.Table]
	}
	if slice == nil || x.Through == 0 || !slice.tables[x.Table].neededAt(x.Horizon) {
		return nil, later
	}
	return slice, later
}

// candidates returns the files whose filters may have a record, oldest first. They are valid until its next call.
func (f *finder) candidates(x *Sought) []candidate {
	slice, later := f.parts(x)
	if slice == nil && len(later) == 0 {
		return nil
	}
	var bits keyBits
	bits.set(x.Key)
	found := f.found[:0]
	if slice != nil && slice.filterOf(x.Table).mayHave(slice.placeOf(x.Key), &bits) {
		found = append(found, candidate{slice, 0})
	}
	for i := range later {
		l := &later[i]
		if l.words == 0 { // it may have been read since
			l.filter = *l.filterOf(x.Table)
		}
		if l.mayHave(place(x.Key.Hi), &bits) {
			found = append(found, l.candidate)
		}
	}
	if len(found) > 0 {
		f.found = found
	}
	return found
}

// MayHave reports false only if no run has the record.
func (f *finder) MayHave(x Sought) bool { return len(f.candidates(&x)) > 0 }

// Prefetch lists what MayHave will read.
func (f *finder) Prefetch(lines *prefetch.Burst, x *Sought) {
	slice, later := f.parts(x)
	if slice != nil {
		slice.filterOf(x.Table).prefetch(lines, slice.placeOf(x.Key))
	}
	for i := range later {
		later[i].prefetch(lines, place(x.Key.Hi))
	}
}
