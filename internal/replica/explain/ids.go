package explain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/model/event"
)

// Only an event's home shard has the text of its id, and a key's row doesn't say which shard that is. But the two were
// nearly always logged at about the same moment, so every shard is asked to look at a few stretches of its log.

// A Span is a stretch of log time, in Unix milliseconds.
type Span struct{ From, To int64 }

// A Search asks a shard for the texts of some ids.
type Search struct {
	IDHashes []string
	Spans    []Span // in order, and apart
}

// guesses say where an event's home row may be, from the cheapest to the widest.
var guesses = []func(happened, logged int64) Span{
	func(_, logged int64) Span { return around(logged, 500*time.Millisecond) },
	func(happened, _ int64) Span { return around(happened, 2*time.Second) }, // a backfill made the key's row later
	func(_, logged int64) Span { return around(logged, 15*time.Second) },
	func(happened, _ int64) Span { return Span{happened - (2 * time.Minute).Milliseconds(), math.MaxInt64} },
}

func around(millis int64, margin time.Duration) Span {
	return Span{millis - margin.Milliseconds(), millis + margin.Milliseconds()}
}

// FindIDs fills in the page's missing id texts, as far as it can. search asks every shard, and returns texts by hash.
func (r *Report) FindIDs(search func(Search) map[string]string) {
	for round, guess := range guesses {
		var s Search
		for _, e := range r.shownEvents() {
			// A carried copy's original has usually expired, so it isn't worth the widest search.
			if e.ID == nil || isCarried(*e.ID) && round < len(guesses)-1 {
				s.IDHashes = append(s.IDHashes, e.IDHash)
				s.Spans = append(s.Spans, guess(e.Time.UnixMilli(), cmp.Or(e.LoggedAt, e.Time).UnixMilli()))
			}
		}
		s.Spans = merge(s.Spans)
		if len(s.Spans) == 0 {
			return
		}
		texts := search(s)
		for _, e := range r.shownEvents() {
			if text, found := texts[e.IDHash]; found {
				e.ID = &text
			}
		}
	}
}

func isCarried(id string) bool {
	_, carried := event.HashInCarriedID(id)
	return carried
}

func (r *Report) shownEvents() (events []*Event) {
	for i := range r.Events {
		events = append(events, &r.Events[i])
	}
	for i := range r.Withdrawn {
		events = append(events, &r.Withdrawn[i])
	}
	if r.Reset != nil {
		events = append(events, r.Reset)
	}
	return events
}

func merge(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}
