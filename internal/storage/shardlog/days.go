package shardlog

import (
	"slices"
	"time"
)

// A replica that catches up on a quiet shard gets weeks of entries in one append. In one file they would all expire with the last,
// and each replica that is filled from it would keep them for longer again. So such an append is spread over files of a day each.

const longestBatch = 24 * time.Hour

// writeEarlierDays stores all but the last day of an append, as shorter appends would have. It returns the rest.
func (l *Log) writeEarlierDays(v *view, entries []Entry, s State, haste bool) ([]Entry, error) {
	for len(entries) > 1 && entries[0].Index == v.last+1 && s.Term == v.state.Term && s.RaftID == v.state.RaftID {
		count, next := l.firstDay(entries)
		if count == len(entries) {
			break
		}
		written, same := *v, v.state
		same.Meta = nil
		if err := l.write(&written, &batch{seq: v.seq + 1, state: same, entries: entries[:count]}, haste); err != nil {
			return nil, err
		}
		if err := l.rollAt(written, next); err != nil {
			return nil, err
		}
		*v, entries = *l.view.Load(), entries[count:]
	}
	return entries, nil
}

// firstDay returns how many entries that has, and the time of the next.
func (l *Log) firstDay(entries []Entry) (count int, next int64) {
	var began int64
	for i := 0; i < len(entries) && l.options.TimeOf != nil; i++ {
		if at := l.options.TimeOf(entries[i]); began == 0 {
			began = at
		} else if at-began >= longestBatch.Milliseconds() {
			return i, at
		}
	}
	return len(entries), 0
}

// dateAll gives a time to the files that lack one.
func (v *view) dateAll(logTime int64) {
	v.full = slices.Clone(v.full)
	for i := len(v.full) - 1; i >= 0 && v.full[i].time == undated; i-- {
		v.full[i].time = logTime
	}
}
