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

// Find returns the parts of a span of the log that may have the identifiers with some marks, in order and apart. It blocks.
// It calls step between reads, and stops at its error.
func (s *Set) Find(p host.Priority, marks iter.Seq[event.Hash], within shardlog.Span, step func() error) ([]shardlog.Span, error) {
	keys := KeysOf(marks)
	spans, err := s.Log.Find(keys, within, step)
	if err != nil || keys == nil || len(keys) > keysPerSpan {
		return spans, err
	}
	if err := s.indexRecent(p, within, step); err != nil {
		return nil, err
	}
	return s.recent.narrow(spans, keys, step)
}

// Search is a runs.Search.
func (s *Set) Search(marks iter.Seq[event.Hash], from, to uint64, visit func(index uint64, rows []byte) error) error {
	return s.SearchAs(host.Batch, marks, from, to, visit)
}

// SearchAs is Search at any priority.
func (s *Set) SearchAs(p host.Priority, marks iter.Seq[event.Hash], from, to uint64, visit func(index uint64, rows []byte) error) error {
	spans, err := s.Find(p, marks, shardlog.Span{From: from, To: to}, func() error {
		s.Host.Pace(p)
		return s.CheckOpen()
	})
	for ; len(spans) > 0 && err == nil; spans = spans[1:] {
		err = s.RowLog().ScanAs(p, spans[0].From, spans[0].To, visit)
	}
	return err
}
