package files

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/storage/shardlog"
)

// The log's own index lacks the entries that haven't been packed, which are about the last minute's. So searches index those
// in RAM as they read them, and the next search reads only what has been logged since.

const (
	keysPerSpan      = 1 << 12
	fingerprintBytes = 4
	keysPerStep      = 1 << 10 // take about 100 µs to seek
)

// recentKeys is that index. Any job may use it and add to it, and none waits for another.
type recentKeys struct {
	spans  atomic.Pointer[[]keyedSpan] // in order and apart. A slice never changes
	memory atomic.Int64
}

// A keyedSpan is some committed entries, and the sorted fingerprints of all their identifiers.
type keyedSpan struct {
	shardlog.Span
	fingerprints []uint32
}

func fingerprint(key uint64) uint32 { return uint32(key >> 32) }

func (s *keyedSpan) mayHave(key uint64) bool {
	_, found := slices.BinarySearch(s.fingerprints, fingerprint(key))
	return found
}

func (r *recentKeys) load() []keyedSpan {
	if spans := r.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

// from returns the spans that reach an entry or come after it.
func from(spans []keyedSpan, index uint64) []keyedSpan {
	return spans[sort.Search(len(spans), func(i int) bool { return spans[i].To >= index }):]
}

// add takes spans that a job has read, but for those that another job has been quicker with.
func (r *recentKeys) add(read []keyedSpan) {
	for len(read) > 0 {
		former := r.spans.Load()
		kept := r.load()
		read = slices.DeleteFunc(read, func(s keyedSpan) bool {
			later := from(kept, s.From)
			return len(later) > 0 && later[0].From <= s.To
		})
		next := slices.Concat(kept, read)
		slices.SortFunc(next, func(a, b keyedSpan) int { return cmp.Compare(a.From, b.From) })
		if r.spans.CompareAndSwap(former, &next) {
			return
		}
	}
}

// TrimRecentKeys frees what the log's own index has by now, and says how much memory the rest may take.
func (s *Set) TrimRecentKeys(memory int64) {
	r := &s.recent
	r.memory.Store(memory)
	if former := r.spans.Load(); former != nil && len(*former) > 0 {
		if kept := from(*former, s.Log.Unindexed().From); len(kept) < len(*former) {
			r.spans.CompareAndSwap(former, new(slices.Clone(kept)))
		}
	}
}

// RecentKeysBytes returns the memory that the index takes.
func (s *Set) RecentKeysBytes() (bytes int64) {
	for _, span := range s.recent.load() {
		bytes += int64(len(span.fingerprints)) * fingerprintBytes
	}
	return bytes
}

// indexRecent adds the entries of a span that neither index has, as far as there is memory. It blocks.
// Those aren't always the last, since a sweep drops the segment that is under way.
func (s *Set) indexRecent(p host.Priority, within shardlog.Span, step func() error) error {
	unindexed := s.Log.Unindexed()
	gaps, err := s.recent.narrow([]shardlog.Span{{From: max(within.From, unindexed.From), To: min(within.To, unindexed.To)}}, nil, step)
	for ; len(gaps) > 0 && err == nil; gaps = gaps[1:] {
		err = s.indexGap(p, gaps[0], step)
	}
	return err
}

func (s *Set) indexGap(p host.Priority, gap shardlog.Span, step func() error) error {
	next, room := shardlog.Span{From: gap.From}, s.recent.memory.Load()-s.RecentKeysBytes()
	var read []keyedSpan
	var identifiers []byte
	endSpan := func() {
		fingerprints := make([]uint32, 0, len(identifiers)/event.HashSize)
		s.Hasher.Marker().EachMark(identifiers, func(mark event.Hash) { fingerprints = append(fingerprints, fingerprint(columns.Key(mark))) })
		slices.Sort(fingerprints)
		fingerprints = slices.Clone(slices.Compact(fingerprints))
		read, room = append(read, keyedSpan{next, fingerprints}), room-int64(len(fingerprints))*fingerprintBytes
		next, identifiers = shardlog.Span{From: next.To + 1}, identifiers[:0]
	}
	pace := host.InSteps(step)
	err := s.RowLog().ScanAs(p, gap.From, gap.To, func(index uint64, rows []byte) error {
		if index != next.To && len(identifiers) >= keysPerSpan*event.HashSize {
			endSpan()
		}
		if room <= 0 {
			return entry.ErrEnough
		}
		next.To = index
		return cmp.Or(event.EachRow(rows, func(row *event.Row) error {
			identifiers = append(identifiers, row.Event.EncodedIdentifiers()...)
			return nil
		}), pace(rows))
	})
	if err != nil && !errors.Is(err, entry.ErrEnough) {
		return err
	}
	if next.To != 0 {
		endSpan()
	}
	s.recent.add(read)
	return nil
}

// narrow leaves out of some spans the parts that surely have none of some keys.
func (r *recentKeys) narrow(spans []shardlog.Span, keys shardlog.Keys, step func() error) (narrowed []shardlog.Span, _ error) {
	known, sought := r.load(), 0
	for _, rest := range spans {
		for known = from(known, rest.From); len(known) > 0 && known[0].From <= rest.To; known = known[1:] {
			if sought += len(keys); sought >= keysPerStep {
				if err := step(); err != nil {
					return nil, err
				}
				sought = 0
			}
			if slices.ContainsFunc(keys, known[0].mayHave) {
				continue
			}
			if rest.From < known[0].From {
				narrowed = append(narrowed, shardlog.Span{From: rest.From, To: known[0].From - 1})
			}
			rest.From = known[0].To + 1
		}
		if rest.From <= rest.To {
			narrowed = append(narrowed, rest)
		}
	}
	return narrowed, nil
}
