package delivery

import "example.com/velocity/internal/counters/sieve"

// A leader logs only those of the offered rows that its log lacks. So the log doesn't grow with each repeated import or move of keys.

func (q *Inbox) toSieve(step []queuedOffer) []sieve.List {
	lists := make([]sieve.List, len(step))
	for i, m := range step {
		lists[i] = sieve.List{Rows: m.Rows, Source: q.sourceOf(m.Kind)}
	}
	return lists
}

func (q *Inbox) sourceOf(kind OfferKind) sieve.Source {
	switch {
	case kind == Delivery:
		return sieve.Delivered
	case q.Counters.Skimming(): // which a look would end
		return sieve.Exempt
	case kind != Backfill:
		return sieve.Loaded
	case q.Defs.Backfilling:
		return sieve.Replayed
	}
	return sieve.Exempt // carried copies, whose purpose is to be logged again
}
