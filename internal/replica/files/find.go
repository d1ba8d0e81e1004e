package files

import (
	"iter"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/storage/shardlog"
)

// mostKeys would take longer to seek than the largest segment takes to read.
const mostKeys = 1 << 16

// KeysOf returns what the log's index has for the identifiers with some marks.
func KeysOf(marks iter.Seq[event.Hash]) shardlog.Keys {
	keys := shardlog.Keys{}
	for mark := range marks {
		if len(keys) == mostKeys {
			return nil
		}
		keys = append(keys, columns.Key(mark))
	}
	return keys
}

// Search is a runs.Search.
func (s *Set) Search(marks iter.Seq[event.Hash], from, to uint64, visit func(index uint64, rows []byte) error) error {
	spans, err := s.Log.Find(KeysOf(marks), shardlog.Span{From: from, To: to}, func() error {
		s.Host.Pace(host.Batch)
		return s.CheckOpen()
	})
	for ; len(spans) > 0 && err == nil; spans = spans[1:] {
		err = s.RowLog().Scan(spans[0].From, spans[0].To, visit)
	}
	return err
}
