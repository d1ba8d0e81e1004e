package check

import (
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/traffic"
)

// A ledger's totals only ever grow, which is why a bound from before a request still holds after it. So a revision is entered
// as a second event, with the difference that it makes. If that is negative, it goes on a counter of its own, which is subtracted.
// A revision is sent only once its event has been acknowledged.

// weights returns what an event adds to the feature before its revision and after it.
func (r *rule) weights(q *traffic.Request) (before, after int64) {
	original, revision := q.Original(), q.Revision()
	if before, after = r.ownWeight(&original), r.ownWeight(&revision); !r.latest && before != 0 {
		return before, before
	}
	return before, after
}

// weight returns what a request adds to the rule's counter: 0 if it isn't counted.
func (r *rule) weight(q *traffic.Request) int64 {
	if !q.Revised && r.subtracted {
		return 0
	} else if !q.Revised {
		return r.ownWeight(q)
	}
	before, after := r.weights(q)
	if r.subtracted {
		return max(before-after, 0)
	}
	return max(after-before, 0)
}

// leastOwn returns the least that a reply can have of its own event.
func (j *judgement) leastOwn(r *rule) int64 {
	if !j.event.isRevised() {
		return r.weight(j.request)
	} else if r.ownWeight(j.request) == 0 && r.bucketOf(j.event.all.earliest) < r.firstBucket(j.reply.AsOf) {
		return 0 // only a copy that the feature counts brings its event in from before the window
	}
	return min(r.weights(j.request))
}

// allowForOwnRevision widens the bounds of a reply whose event has been revised. They take the request's difference to be counted,
// which it needn't be unless it is stored. And before the window, the reply has the event with either weight, and not just the difference.
func (j *judgement) allowForOwnRevision(t *tally, least, most int64) (_, _ int64) {
	if !j.event.isRevised() {
		return least, most
	}
	if j.request.Revised && !j.stored {
		least -= t.weight(j.request)
	}
	if t.bucketOf(j.event.all.earliest) < t.firstBucket(j.reply.AsOf)+1 {
		doubt := max(t.weights(j.request))
		return least - doubt, min(most, unbounded-doubt) + doubt
	}
	return least, most
}

// subtract takes what revisions have taken back off the bounds of a value.
func (j *judgement) subtract(back *tally, index int, least, most int64) (_, _ int64) {
	first := back.firstBucket(j.reply.AsOf)
	least -= back.sum(first).window.sent
	if later := first - back.firstBucket(j.began); later <= 1 && most != unbounded && j.reply.Values[index].Status == answer.OK {
		most -= j.least[back.index][max(later, 0)]
	}
	return least, most
}
