package inspect

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/storage/shardlog"
)

// loggedLate is how long after its arrival a live event is sought in the log. It may have waited for a leader, and a call lasts up to a minute.
const loggedLate = 70 * feature.Second

// A PastQuery asks for a key's copies as of an earlier time.
type PastQuery struct {
	Feature string
	Key     []byte // an event with its fields
	At      int64
	// HomesHaveMoved says that a retired shard has handed its events on, or that some were restored, so they may be anywhere later in the log.
	HomesHaveMoved bool
	// WindowOnly leaves out the copies from before the window. EarlierOf, unless it is empty, asks for just those, of some ids.
	WindowOnly bool
	EarlierOf  []uint64 // the sorted upper parts of their hashes
}

// Wants reports whether the query asks for a copy, given the start of its window.
func (q *PastQuery) Wants(fact *feature.Fact, start int64) bool {
	if len(q.EarlierOf) == 0 {
		return fact.Time >= start || !q.WindowOnly
	}
	_, listed := slices.BinarySearch(q.EarlierOf, fact.ID.Hi)
	return fact.Time < start && listed
}

// A pastSearch goes by whole events, whatever they count on. A key's own rows may have been pruned, or logged by a later backfill or move.
type pastSearch struct {
	View
	explain.Past
	asked     *PastQuery
	feature   *feature.Feature
	key       event.Hash
	start, at int64 // of the window
	step      func() error
}

// Past answers a query from the events whose home the shard is, and those that may lack one.
func (v View) Past(ctx context.Context, q PastQuery) (explain.Past, error) {
	f, query := v.snapshot.Rules.Defs.Feature(q.Feature), event.Event{Erasures: v.erasures}
	if query.Decode(q.Key) != nil || f == nil || !f.Group.HasKey(&query) {
		return explain.Past{}, errNotCounted
	}
	s := pastSearch{View: v, asked: &q, feature: f, key: f.Group.Key(&query), start: f.WindowStart(q.At), at: q.At, step: v.pacer(ctx)}
	if s.Evidence = new(explain.Evidence); s.keyWasErased(&query) {
		s.Evidence.Doubt = explain.Erased
	}
	from := s.start
	if !q.WindowOnly {
		from -= f.IDMemory
	}
	after := v.open.LastBefore(from-loggedEarly, 0, v.through)
	within := shardlog.Span{From: after + 1, To: v.open.LastBefore(q.At+loggedLate, after, v.through)}
	if q.HomesHaveMoved || within.To == 0 { // so a restored cluster says what it leaves out
		within.To = v.through
	} else if next := v.open.TimeAt(min(within.To+1, v.through), v.through); next != 0 { // the shard may have been down until then
		within.To = v.open.LastBefore(next+loggedLate, within.To, v.through)
	}
	s.Unsought = within.To < v.through
	if err := v.rowsOfKey(ctx, &query, f.Group.ByMask, within, s.visit); err != nil {
		return explain.Past{}, err
	}
	if first := v.open.Log.First(); first > 1 {
		since := v.open.TimeAt(first, v.through)
		s.KeptFrom = since + loggedEarly
		s.Past.Expired = since == 0 || s.KeptFrom > s.start
	}
	if v.outlived.Before != 0 {
		s.KeptFrom = max(s.KeptFrom, v.outlived.Before+loggedEarly)
		s.Past.Expired = s.Past.Expired || s.KeptFrom > s.start
	}
	return s.Past, nil
}

func (s *pastSearch) visit(_ uint64, logged int64, row *event.Row) error {
	e, group := &row.Event, s.feature.Group
	if !s.isWhole(row) || e.Time < s.start-s.feature.IDMemory || e.Time > s.at+loggedEarly || !group.HasKey(e) || group.Key(e) != s.key {
		return s.step()
	}
	fact, arrived := group.Fact(e), entry.Arrival(e, logged)
	if !e.IsCarried() { // which had no call
		s.weigh(row, fact, arrived, logged)
		if arrived == s.at && (len(s.Current) == 0 || len(s.Current) == 1 && !s.Current[0].Repeats(&fact, s.feature)) {
			s.Current = append(s.Current, explain.Copy{Fact: fact, Text: string(e.ID())})
		}
	}
	if fact.Claimed()&s.feature.Bits() == 0 || !s.asked.Wants(&fact, s.start) {
		return s.step()
	}
	if arrived <= s.at {
		s.Copies = append(s.Copies, explain.Copy{Fact: fact, Text: string(e.ID()), LoggedAt: time.UnixMilli(logged).UTC()})
	} else if s.start <= e.Time && e.Time <= s.at && !e.IsCarried() {
		s.Later = append(s.Later, fact.ID)
	}
	if len(s.Copies)+len(s.Later) > maxExplained {
		return tooManyEvents(maxExplained)
	}
	return cmp.Or(s.claim.Grow(PastWeight*len(s.Copies)), s.step())
}
