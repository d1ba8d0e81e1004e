package check

import (
	"slices"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/load/traffic"
)

// preloadLife is how long a window must be to be sure of holding a preloaded event, in milliseconds.
const preloadLife = 7 * feature.Day

// A rule is the checker's own reading of one feature. It takes only the definition's plain data from the product.
type rule struct {
	name           string
	index          int // in a reply's values
	window, bucket int64
	kind           feature.Kind
	counts         [traffic.TypeCount]bool
	replies        [traffic.TypeCount]bool // the types whose replies have it
	by, needs      traffic.FieldSet
	of             traffic.Field
	countries      uint64 // a bit for each country that passes the filter
	outcomes       uint64 // and for each outcome
	holdsPreload   bool   // the feature counts a preloaded card's event
	latest         bool   // it takes an event's revision
	// subtracted marks the rule that follows each latest one in its group, and has what revisions take back. No reply has its value.
	subtracted bool
}

// newRule reads a definition, and reports whether the checker can work out its values.
func newRule(index int, f *feature.Feature, sent traffic.FieldSet) (rule, bool) {
	r := rule{name: f.Name, index: index, window: f.Window, bucket: f.Bucket, kind: f.Kind, countries: ^uint64(0), outcomes: ^uint64(0)}
	r.latest = f.Latest && f.Kind != feature.Distinct // a revision keeps its event's members
	known := !f.ExcludeCurrent && f.Calendar == nil && f.ResetOn == nil &&
		(f.Kind == feature.Count || f.Kind == feature.Sum || f.Kind == feature.Distinct)
	need := func(name string) traffic.Field {
		field, generated := traffic.FieldNamed(name)
		known = known && generated && sent.Has(field)
		r.needs |= 1 << field
		return field
	}
	for _, name := range f.By {
		r.by |= 1 << need(name)
	}
	if f.Of != "" {
		r.of = need(f.Of)
	}
	for _, filter := range f.Where {
		known = known && filter.Between == nil && filter.Any == nil
		switch need(filter.Field) {
		case traffic.Country:
			r.countries &= passing(filter, traffic.Countries)
		case traffic.Outcome:
			r.outcomes &= passing(filter, traffic.Outcomes)
			known = known && f.Latest == r.latest // but it may withdraw one
		default:
			known = false
		}
	}
	for t := range traffic.TypeCount {
		r.counts[t] = slices.Contains(f.Events, t.String())
		r.replies[t] = r.counts[t] || slices.Contains(f.ReplyTo, t.String())
	}
	r.holdsPreload = r.kind == feature.Count && r.needs == 1<<traffic.Card && r.counts[traffic.Auth] && r.window >= preloadLife
	return r, known
}

// passing has a bit for each of a label's values that passes a filter.
func passing(filter feature.Filter, values []string) (set uint64) {
	for i, value := range values {
		if slices.Contains(filter.Values, value) != filter.Not {
			set |= 1 << i
		}
	}
	return set
}

// applies reports whether the reply to a request must hold the feature.
func (r *rule) applies(q *traffic.Request) bool {
	return q.Present&r.by == r.by && (q.Class == traffic.Read || r.replies[q.Type])
}

// ownWeight returns what the request would add to the feature as its event's only copy.
func (r *rule) ownWeight(q *traffic.Request) int64 {
	switch {
	case q.Class == traffic.Read, !r.counts[q.Type], q.Present&r.needs != r.needs:
		return 0
	case r.countries>>q.Values[traffic.Country]&1 == 0, r.outcomes>>q.Values[traffic.Outcome]&1 == 0:
		return 0
	case r.kind == feature.Sum:
		return int64(q.Values[r.of])
	}
	return 1
}

// sharesMember reports whether the request adds a distinct member that other events may add too.
// A member that no other event has is simply counted.
func (r *rule) sharesMember(q *traffic.Request) bool {
	return r.kind == feature.Distinct && !q.Unique.Has(r.of) && r.weight(q) != 0
}

// bucketOf numbers the bucket of a time.
func (r *rule) bucketOf(time int64) int64 { return time / r.bucket }

// firstBucket numbers the oldest bucket that a read at asOf counts.
func (r *rule) firstBucket(asOf int64) int64 { return r.bucketOf(max(asOf-r.window, 0)) }

// A group is the rules that share a key, whose counters lie side by side.
type group struct {
	by    traffic.FieldSet
	rules []rule
}

// tracks reports whether the request has the group's key, and every event on that is on record.
func (g *group) tracks(q *traffic.Request) bool { return q.Tracked&g.by != 0 && q.Present&g.by == g.by }

// key names the group and the request's key for it.
func (g *group) key(q *traffic.Request) uint64 {
	name := uint64(g.by)
	for f := range traffic.FieldCount {
		if g.by.Has(f) {
			name = traffic.Scramble(name) + q.Values[f]
		}
	}
	return traffic.Scramble(name)
}
