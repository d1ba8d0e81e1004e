package inspect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/storage/shardlog"
)

// A search finds the copies that decide a figure: those in its window, and for each of their ids the last one before it.
type search struct {
	View
	*Figure
	start int64 // of the window
	step  func() error
	held  int // copies that the explanation has already

	copies  []explain.Copy
	before  map[event.Hash]*explain.Copy // has every id of the copies
	entries []uint64                     // may have copies from before the window
}

func (v View) copiesOf(ctx context.Context, figure *Figure, held int) ([]explain.Copy, error) {
	s := search{View: v, Figure: figure, start: figure.Feature.WindowStart(figure.AsOf), step: v.pacer(ctx), held: held}
	s.before = map[event.Hash]*explain.Copy{}
	after := min(s.loggedBefore(s.start), v.snapshot.Runs.Through())
	if err := s.scan(ctx, after, figure.Positions.Applied); err != nil {
		return nil, err
	}
	if err := s.findOlder(ctx, after); err != nil {
		return nil, err
	}
	slices.Sort(s.entries)
	for _, index := range slices.Compact(s.entries) {
		if err := s.open.DatedRows(index, index, s.copiesAmong(s.noteBefore)); err != nil {
			return nil, err
		}
	}
	for _, c := range s.before {
		if c != nil {
			s.copies = append(s.copies, *c)
		}
	}
	return s.copies, nil
}

// loggedBefore returns an entry after which every event of some time or later lies.
func (s *search) loggedBefore(at int64) uint64 {
	return s.open.LastBefore(at-entry.ExpirySlack, 0, s.Positions.Applied)
}

// eachCopy visits the copies that compete for the feature on the key, in the entries after one and up to another.
func (s *search) eachCopy(ctx context.Context, after, through uint64, visit func(explain.Copy)) error {
	return s.rowsOfKey(ctx, &s.query, s.Feature.Group.ByMask, shardlog.Span{From: after + 1, To: through}, s.copiesAmong(visit))
}

// copiesAmong returns a visitor of rows that passes those on.
func (s *search) copiesAmong(visit func(explain.Copy)) entry.DatedVisitor {
	f := s.Feature
	return func(index uint64, logged int64, row *event.Row) error {
		if e := &row.Event; countsOn(row, f.Group) && f.Group.Key(e) == s.key && e.Time >= s.start-f.IDMemory {
			if fact := f.Group.Fact(e); fact.Claimed()>>f.Bit&1 != 0 {
				visit(explain.Copy{Fact: fact, Index: index, Text: string(e.ID()), LoggedAt: time.UnixMilli(logged).UTC()})
			}
		}
		if len(s.copies) > s.MostCopies {
			return tooManyEvents(s.MostCopies)
		}
		return cmp.Or(s.claim.Grow(s.held+len(s.copies)), s.step())
	}
}

func (s *search) scan(ctx context.Context, after, through uint64) error {
	return s.eachCopy(ctx, after, through, func(c explain.Copy) {
		if c.Time >= s.start {
			s.copies, s.before[c.ID] = append(s.copies, c), nil
		} else if len(s.entries) == 0 || s.entries[len(s.entries)-1] != c.Index {
			s.entries = append(s.entries, c.Index)
		}
	})
}

// findOlder asks the tiers which entries up to an index have the copies' ids. It reads the log for one that they don't list in full.
func (s *search) findOlder(ctx context.Context, through uint64) error {
	const together = 64
	need := ids.Need{First: s.start - s.Feature.IDMemory, Last: s.start, Since: s.Feature.Group.Since}
	for some := range slices.Chunk(slices.SortedFunc(maps.Keys(s.before), event.Hash.Compare), together) {
		queries := tiers.QueriesFor(some, need)
		if err := cmp.Or(s.snapshot.IDs.Covering(through).List(queries), ctx.Err(), s.snapshot.Pace()); err != nil {
			return err
		}
		for _, q := range queries {
			if slices.Contains(q.Indexes, ids.ByKey) {
				return s.eachCopy(ctx, s.loggedBefore(need.First), through, s.noteBefore)
			}
			s.entries = append(s.entries, slices.DeleteFunc(q.Indexes, func(index uint64) bool { return index > through })...)
		}
	}
	return nil
}

func (s *search) noteBefore(c explain.Copy) {
	if last, wanted := s.before[c.ID]; wanted && c.Time < s.start && (last == nil || c.Time > last.Time) {
		s.before[c.ID] = &c
	}
}
