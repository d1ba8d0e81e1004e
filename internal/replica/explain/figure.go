package explain

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Figure is a value as a replica served it at one log position.
type Figure struct {
	Feature   *feature.Feature
	AsOf      int64
	Value     *int64
	Positions Positions
	// Compared is the member that a same counts, or zero if none was given.
	Compared event.Hash

	current *Copy // that the figure is the reply to, or nil for a read
}

// A Copy is a logged copy that the feature counts on the key, that withdraws its event from it, or that resets it.
type Copy struct {
	feature.Fact
	Index uint64 // of its log entry
	Text  string // of its id, if the row has it
	// LoggedAt is the time of that entry. A copy from any shard has no Index.
	LoggedAt time.Time
}

// counted is the copy that stands for an event in the window, and what it adds.
type counted struct {
	*Copy
	adds  total
	gives bool // the value of a last
}

func (c counted) place() place { return place{c.Time, c.ID} }

func newestFirst(a, b place) int {
	return cmp.Or(cmp.Compare(b.time, a.time), a.id.Compare(b.id))
}

// ComparedIn returns the Compared of a figure whose key and member some event has.
func ComparedIn(f *feature.Feature, e *event.Event) event.Hash {
	if f.Compares() == 0 {
		return event.Hash{}
	}
	fact := f.Group.Fact(e)
	return fact.Member(f)
}

// Explain recounts the figure from the key's copies, which it reorders.
func (g *Figure) Explain(copies []Copy, page Page) *Report {
	f := g.Feature
	events, withdrawn, reset := g.unclearedEvents(copies)
	r := &Report{
		Feature: f.Name, AsOf: moment(g.AsOf), WindowStart: moment(f.VouchedFrom(g.AsOf)), BucketMS: f.Bucket,
		Value: g.Value, Recounted: g.valueOf(events), Positions: g.Positions,
		Buckets: g.buckets(events), TotalEvents: len(events), Events: []Event{},
	}
	if f.IsLifetime {
		r.BucketMS = 0
	}
	if reset != nil {
		r.Reset = new((&Figure{Feature: f.Resets, AsOf: g.AsOf, Positions: g.Positions}).describe(*reset))
		r.Reset.Value = 0
	}
	r.Matches = r.Value == r.Recounted || r.Value != nil && r.Recounted != nil && *r.Value == *r.Recounted
	events, r.Next = page.cut(events)
	for _, c := range events {
		r.Events = append(r.Events, g.describe(c))
	}
	r.TotalWithdrawn = len(withdrawn)
	for _, c := range page.alongside(withdrawn, r.Next) {
		r.Withdrawn = append(r.Withdrawn, g.name(c.Copy))
	}
	return r
}

// unclearedEvents is events, without those up to the window's last reset. It returns that too, or nil.
func (g *Figure) unclearedEvents(copies []Copy) (events, withdrawn []counted, reset *counted) {
	f := g.Feature
	if f.Resets == nil {
		events, withdrawn = g.events(copies)
		return events, withdrawn, nil
	}
	eventsOf := func(part *feature.Feature) (events, withdrawn []counted) {
		own := slices.DeleteFunc(slices.Clone(copies), func(c Copy) bool { return c.Claimed()>>part.Bit&1 == 0 })
		return (&Figure{Feature: part, AsOf: g.AsOf, current: g.current}).events(own)
	}
	events, withdrawn = eventsOf(f)
	resets, _ := eventsOf(f.Resets)
	if len(resets) == 0 {
		return events, withdrawn, nil
	}
	cleared := func(c counted) bool { return c.Time <= resets[0].Time }
	return slices.DeleteFunc(events, cleared), slices.DeleteFunc(withdrawn, cleared), &resets[0]
}

// events returns the window's events that count, and those that a revision has withdrawn, each newest first.
// A distinct member counts on its newest. A last or a same has only the events that it rests on.
func (g *Figure) events(copies []Copy) (events, withdrawn []counted) {
	f := g.Feature
	slices.SortStableFunc(copies, func(a, b Copy) int { return a.ID.Compare(b.ID) })
	for same := range runs(copies, func(a, b *Copy) bool { return a.ID == b.ID }) {
		for _, c := range g.winners(same) {
			if c.Claim(f).Withdraws {
				withdrawn = append(withdrawn, counted{Copy: c})
			} else {
				events = append(events, counted{Copy: c, adds: totalOf(f, &c.Fact)})
			}
		}
	}
	for _, list := range [][]counted{events, withdrawn} {
		slices.SortFunc(list, func(a, b counted) int { return newestFirst(a.place(), b.place()) })
	}
	if f.Kind.IsRecent() {
		return g.recent(events), withdrawn
	}
	members := map[event.Hash]bool{}
	for i := 0; i < len(events) && f.Kind == feature.Distinct; i++ {
		member := events[i].Member(f)
		if members[member] {
			events[i].adds = total{}
		}
		members[member] = true
	}
	return events, withdrawn
}

// recent cuts the events of a last or a same short, and marks those that make its value.
func (g *Figure) recent(events []counted) []counted {
	f := g.Feature
	events = events[:min(len(events), f.Depth)]
	for i := range events {
		if events[i].gives = i+1 == f.Depth; f.Kind == feature.Same && events[i].Member(f) != g.Compared {
			events[i].adds = total{}
		}
	}
	return events
}

// winners returns the copy that stands for each of the figure's events with one id, at the time of the earliest.
func (g *Figure) winners(copies []Copy) (winners []*Copy) {
	all := make([]*Copy, len(copies))
	var text string
	for i := range copies {
		if all[i] = &copies[i]; text == "" || isCarried(text) {
			text = cmp.Or(copies[i].Text, text)
		}
	}
	for ranked, extent := range feature.EventsOf(g.Feature, all, func(c *Copy) feature.Claim { return c.Claim(g.Feature) }) {
		if winner := *ranked[0]; g.has(winner.ID, extent) {
			winner.Time, winner.Text = extent.First, text
			winners = append(winners, &winner)
		}
	}
	return winners
}

// has reports whether an event is among the figure's. A reply's own event needn't be in the window.
func (g *Figure) has(id event.Hash, times feature.Extent) bool {
	f, own := g.Feature, g.current
	inWindow := times.First >= f.WindowStart(g.AsOf)
	if own == nil || own.ID != id || own.Time < times.First-f.IDMemory || own.Time > times.Last+f.IDMemory {
		return inWindow
	}
	return !f.ExcludeCurrent && (inWindow || own.Counts>>f.Bit&1 != 0)
}

func (g *Figure) path(c *Copy) Path {
	switch {
	case c.Index <= g.Positions.Batch:
		return Batch
	case c.Index <= g.Positions.Stream && !g.Feature.Short():
		return Stream
	}
	return Inline
}

func (g *Figure) buckets(events []counted) []Bucket {
	f, buckets := g.Feature, []Bucket{}
	for same := range runs(events, func(a, b *counted) bool { return f.BucketStart(a.Time) == f.BucketStart(b.Time) }) {
		start := f.BucketStart(same[0].Time)
		b := Bucket{moment(start), moment(start + f.Bucket), len(same), g.valueOf(same), map[Path]*int64{}}
		if f.IsLifetime {
			b.Start, b.End = moment(min(f.Since(), same[len(same)-1].Time)), moment(g.AsOf)
		}
		for _, path := range []Path{Batch, Stream, Inline} {
			held := slices.DeleteFunc(slices.Clone(same), func(c counted) bool { return g.path(c.Copy) != path })
			if len(held) > 0 {
				b.Paths[path] = g.valueOf(held)
			}
		}
		buckets = append(buckets, b)
	}
	return buckets
}

// valueOf returns what some events come to, as a reply would give it.
func (g *Figure) valueOf(events []counted) *int64 {
	var sum total
	kind := g.Feature.Kind
	switch {
	case kind.IsStatistic():
		return statisticOf(kind, events)
	case kind == feature.Same && g.Compared == event.Hash{}:
		return nil
	case kind == feature.Last:
		if events = slices.DeleteFunc(slices.Clone(events), func(c counted) bool { return !c.gives }); len(events) == 0 {
			return nil
		}
	}
	for _, c := range events {
		sum.merge(kind, c.adds)
	}
	if sum.overflows(kind) || kind.IsExtreme() && len(events) == 0 {
		return nil
	}
	return new(kind.Served(sum.Lo, g.AsOf))
}

// name is describe without what the copy adds.
func (g *Figure) name(c *Copy) Event {
	e := Event{IDHash: c.ID.String(), Time: moment(c.Time), Revision: c.Revision, Path: g.path(c), Index: c.Index, LoggedAt: c.LoggedAt}
	if c.Text != "" {
		e.ID = &c.Text
	}
	return e
}

func (g *Figure) describe(c counted) Event {
	e := g.name(c.Copy)
	if e.Value = c.adds.Lo; !g.Feature.Kind.IsRecent() {
		e.Value = *g.valueOf([]counted{c})
	}
	if g.Feature.Kind.Input() == feature.OfMembers {
		e.Member = c.Member(g.Feature).String()
	}
	return e
}

// runs yields the longest stretches in which each item continues the one before.
func runs[T any](items []T, continues func(previous, next *T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 1; start < len(items); end++ {
			if end == len(items) || !continues(&items[end-1], &items[end]) {
				if !yield(items[start:end]) {
					return
				}
				start = end
			}
		}
	}
}
