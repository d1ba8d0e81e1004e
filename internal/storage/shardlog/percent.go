package shardlog

import "sort"

// Percent estimates how much of the bytes of the entries after one index, and up to end, is in those up to another.
// It reads no file. It is 100 only at the end.
func (l *Log) Percent(after, through, end uint64) uint64 {
	if through >= end {
		return 100
	}
	v := l.view.Load()
	start := v.sizeThrough(after)
	return uint64(min(100*max(v.sizeThrough(through)-start, 0)/max(v.sizeThrough(end)-start, 1), 99))
}

// sizeThrough takes the entries of a full file to be of one size.
func (v *view) sizeThrough(index uint64) int64 {
	next := max(index+1, v.first())
	i := v.locate(next)
	before, f := sizeOf(v.full[:i]), v.file(i)
	if i < len(v.full) {
		return before + f.size*int64(next-f.first)/int64(v.end(i)-f.first)
	}
	if m := sort.Search(len(v.marks), func(m int) bool { return v.marks[m].first >= next }); m < len(v.marks) {
		return before + v.marks[m].offset
	}
	return before + f.size
}
