package check

import (
	"fmt"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/traffic"
)

// A judgement is a Verdict in the making.
type judgement struct {
	*Attempt
	Verdict
	reply  *traffic.Reply
	now    int64
	stored bool // the reply acknowledges the event
}

// hasValue reports whether the reply has a figure to judge for a feature that applies.
func (j *judgement) hasValue(r *rule) bool {
	switch status := j.reply.Values[r.index].Status; {
	case status == answer.Unavailable:
	case status != answer.OK && status != answer.Stale:
		j.fail("%s is missing", r.name)
	case j.reply.AsOf < j.began-slack || j.reply.AsOf > j.now+slack:
		j.fail("as_of is %d, but the request began at %d", j.reply.AsOf, j.began)
	default:
		return true
	}
	return false
}

// trackedBounds returns the least and the most that a counter can have added up to.
func (j *judgement) trackedBounds(t *tally) (least, most int64) {
	most, asOf := unbounded, j.reply.AsOf
	if later := t.firstBucket(asOf) - t.firstBucket(j.began); later <= 1 && j.reply.Values[t.index].Status == answer.OK {
		least = j.least[t.index][max(later, 0)]
	}
	if j.now-asOf <= slack {
		most = t.most(asOf)
		j.Values++
	}
	return j.allowForOwnRevision(t, least, most)
}

func (j *judgement) bound(r *rule, least, most int64) {
	switch value := j.reply.Values[r.index].Value; {
	case value < least:
		j.fail("%s is %d as of %d, and must be at least %d", r.name, value, j.reply.AsOf, least)
	case value > most:
		j.fail("%s is %d as of %d, and must be at most %d", r.name, value, j.reply.AsOf, most)
	}
}

// fail notes a broken promise, if it is the first.
func (j *judgement) fail(format string, args ...any) {
	if j.Wrong != nil {
		return
	}
	what := j.request.AppendID(nil)
	if j.request.Class == traffic.Read {
		what = []byte("a read")
	}
	for f := range traffic.FieldCount {
		if j.request.Present.Has(f) {
			what = j.request.AppendValue(fmt.Appendf(what, " %s=", f), f)
		}
	}
	j.Wrong = fmt.Errorf("%s (%s)", fmt.Sprintf(format, args...), what)
}
