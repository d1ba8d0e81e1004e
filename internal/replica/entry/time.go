package entry

import (
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
)

// ExpirySlack covers events stamped in the future, and reads whose as_of is in the past.
const ExpirySlack = 5 * feature.Minute

// Horizon returns a moment before the as_of of any read that is still served at an agreed time.
func Horizon(agreed int64) int64 { return agreed - ExpirySlack }

// TimeAt returns the first log time in a range of entries, or zero if none has one or they can't be read. It blocks.
func (l *Reader) TimeAt(from, to uint64) (logTime int64) {
	visit := func(stored shardlog.Entry) error {
		logTime = TimeOf(stored)
		if logTime != 0 {
			return ErrEnough
		}
		return nil
	}
	_ = l.Log.Read([]uint64{from}, visit) // it takes one read of the disk, and nearly always finds a time
	if logTime == 0 {
		_ = l.Log.Scan(from, to, visit)
	}
	return logTime
}

// TimeOf returns an entry's log time, or zero.
func TimeOf(stored shardlog.Entry) (logTime int64) {
	if e, err := raft.DecodeEntry(stored); err == nil && e.Change == nil {
		logTime, _ = EachFrame(e.Data, func(*Frame) error { return ErrEnough })
	}
	return logTime
}

// LastBefore bisects a range for the last entry logged before a time, or returns after. An error only lowers the result.
func (l *Reader) LastBefore(logTime int64, after, through uint64) uint64 {
	for low, high := max(after, l.Log.First()-1), through; low < high; {
		middle := high - (high-low)/2
		if at := l.TimeAt(middle, high); at != 0 && at < logTime {
			low, after = middle, middle
		} else {
			high = middle - 1
		}
	}
	return after
}
