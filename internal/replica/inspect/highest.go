package inspect

import (
	"cmp"
	"context"

	"example.com/velocity/internal/counters/highest"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
)

// leastPage keys cost little more to keep than a few, and usually spare a second pass when many have moved away.
const leastPage = 2048

// A HighestQuery asks a shard for the keys with the highest values of a feature.
type HighestQuery struct {
	Feature     string
	AsOf        int64
	Least       int64 // that a value must be
	Limit       int
	WithBuckets bool

	// The rest is from the asker's map, so that every key falls to just one shard, even while it moves.
	GroupSince uint32
	Ranges     routing.Table // nil if no key has ever moved
}

// A HighKey is a key with its value.
type HighKey struct {
	Key     []string         `json:"key"` // as in a BusyKey
	Value   int64            `json:"value"`
	Buckets []highest.Bucket `json:"buckets,omitempty"`
}

// Highest is one shard's answer.
type Highest struct {
	Keys []HighKey // highest first
	// LeftOut counts the keys that may belong there, but have no value at the moment, or no event in the log to name them by.
	LeftOut int
}

// OpenWithTail is Open for Highest. Like an export of buckets, it needs the counts to have been corrected for every erasure.
func (in *Inspector) OpenWithTail() (View, error) {
	v, err := in.Open(true)
	if err == nil {
		v.tail, v.tailJob = in.Counters.Tail(v.snapshot)
	}
	return v, err
}

// Highest answers a query from all the entries that were applied when the view was opened.
func (v View) Highest(ctx context.Context, q HighestQuery) (found Highest, _ error) {
	job := v.tailJob
	f := job.Rules.Defs.Feature(q.Feature)
	if f == nil || f.AwaitsBackfill() || f.Group.Since != q.GroupSince {
		return found, errNotCounted
	} else if q.AsOf < job.Horizon {
		return found, errWrongClock
	}
	job.Pace = func() error { return cmp.Or(v.tailJob.Pace(), ctx.Err()) }
	search, err := highest.NewSearch(f, q.AsOf, v.tail, job)
	if err != nil {
		return found, err
	}
	list := listing{View: v, HighestQuery: q, feature: f, search: search}
	var after *highest.Key
	for size := max(leastPage, 4*q.Limit); ; size *= 4 {
		page, err := search.Page(q.Least, after, size)
		if err == nil {
			err = list.take(ctx, page.Keys)
		}
		if err != nil || list.isFull() || len(page.Keys) < size {
			return Highest{list.keys, page.Unranked + list.unnamed}, err
		}
		after = &page.Keys[size-1]
	}
}

// A listing takes the best records until it has enough of the shard's own. Those of keys that have moved away stay until they expire.
type listing struct {
	View
	HighestQuery
	feature *feature.Feature
	search  *highest.Search

	keys    []HighKey
	seen    int
	unnamed int
}

// isFull gives a place to each key without a name too, so that a log which has lost its events costs one search, and not one for every key.
func (l *listing) isFull() bool { return len(l.keys)+l.unnamed >= l.Limit }

func (l *listing) take(ctx context.Context, best []highest.Key) error {
	for len(best) > 0 && !l.isFull() {
		some := best[:min(max(l.Limit, l.seen), len(best))] // twice as many each time, since naming them may read much of the log
		best, l.seen = best[len(some):], l.seen+len(some)
		names, err := l.nameKeys(ctx, l.feature.Group, some)
		for i := 0; i < len(some) && !l.isFull() && err == nil; i++ {
			if name, found := names[some[i].Hash]; !found {
				l.unnamed++
			} else if l.Ranges == nil || l.Ranges.ShardOf(name.route) == l.shard {
				err = l.add(some[i], name)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) add(key highest.Key, name keyName) (err error) {
	high := HighKey{Key: name.text, Value: key.Value}
	if l.WithBuckets {
		high.Buckets, err = l.search.Buckets(key)
	}
	l.keys = append(l.keys, high)
	return err
}
