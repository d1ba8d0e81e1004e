package inspect

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/shardlog"
)

// spans are parts of the log, in order and apart.
type spans []shardlog.Span

func (s spans) entries() (count uint64) {
	for _, span := range s {
		count += span.To + 1 - span.From
	}
	return count
}

func (v View) find(ctx context.Context, marks iter.Seq[event.Hash], within shardlog.Span) (spans, error) {
	return v.open.Log.Find(files.KeysOf(marks), within, func() error { return v.pace(ctx) })
}

// rowsOfKey visits at least the rows of a span that have all of some fields of an event. It goes by the rarest identifier.
func (v View) rowsOfKey(ctx context.Context, e *event.Event, fields event.FieldMask, within shardlog.Span, visit entry.DatedVisitor) error {
	fields &= e.Identifiers
	if fields == 0 {
		return v.open.DatedRows(within.From, within.To, visit)
	}
	var rarest event.Hash
	least := spans{within}
	for field := range uint8(event.MaxFields) {
		if !fields.Has(field) {
			continue
		}
		found, err := v.find(ctx, slices.Values([]event.Hash{v.open.Hasher.Marker().Mark(e.Identifier(field))}), within)
		if err != nil {
			return err
		}
		if found.entries() <= least.entries() {
			rarest, least = e.Identifier(field), found
		}
	}
	upcoming, pace := slices.Clone(least), func() { v.open.Host.Pace(host.Stream) }
	for taken, begun := 0, 0; len(least) > 0; taken++ {
		for ; begun < min(taken+2, hurriedSteps); begun++ {
			for _, span := range upcoming.takeStep() {
				v.open.Log.ReadAhead(span)
			}
		}
		if err := cmp.Or(v.open.RowsWith(rarest, least.takeStep(), pace, visit), v.pace(ctx)); err != nil {
			return err
		}
	}
	return nil
}

const (
	// A step's spans are searched side by side.
	spansInStep, entriesInSpan = 12, 16
	// The disk is given the first hurriedSteps, about 100 MB, two at once. Any more take turns with the log's writes.
	hurriedSteps = 32
)

func (s *spans) takeStep() (step spans) {
	for len(*s) > 0 && len(step) < spansInStep {
		first := &(*s)[0]
		span := shardlog.Span{From: first.From, To: min(first.From+entriesInSpan-1, first.To)}
		step, first.From = append(step, span), span.To+1
		if span.To == first.To {
			*s = (*s)[1:]
		}
	}
	return step
}

func (v View) pace(ctx context.Context) error {
	v.open.Host.Pace(host.Stream)
	return cmp.Or(ctx.Err(), v.open.CheckOpen())
}
