package shard

import (
	"errors"

	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/shard/consensus"
)

var errFound = errors.New("found")

// timeAt returns the first log time in a range of entries, or zero if none has one or they can't be read. It blocks.
func (s *storage) timeAt(from, to uint64) (logTime int64) {
	// The first scan spares reading ahead, and nearly always finds a time.
	for _, through := range []uint64{from, to} {
		_ = s.log.Scan(from, through, func(stored shardlog.Entry) error {
			if entry, err := consensus.DecodeEntry(stored); err == nil && entry.Change == nil {
				logTime, _ = eachRow(entry.Data, func(*event.Row) error { return errFound })
			}
			if logTime != 0 {
				return errFound
			}
			return nil
		})
		if logTime != 0 {
			break
		}
	}
	return logTime
}

// lastBefore bisects a range for the last entry logged before a time, or returns after. An error only lowers the result.
func (s *storage) lastBefore(logTime int64, after, through uint64) uint64 {
	for low, high := max(after, s.log.First()-1), through; low < high; {
		middle := high - (high-low)/2
		if at := s.timeAt(middle, high); at != 0 && at < logTime {
			low, after = middle, middle
		} else {
			high = middle - 1
		}
	}
	return after
}
