package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

// clockTolerance is how far a node's clock may be from the recorder's, in milliseconds.
const clockTolerance = 5000

// sentLedger holds every copy that was sent and not refused.
func (e *evidence) sentLedger() ledger {
	l := ledger{}
	for _, op := range e.Ops {
		if !op.MayCount() {
			continue
		}
		c := knownCopy{sent: op.Start, acknowledged: record.Never, earliest: timeOf(op), latest: timeOf(op), losses: e.lossesOf(op)}
		if op.Outcome == record.Stored {
			c.acknowledged = op.End
		}
		if c.earliest == 0 { // a paused node may stamp it long after the caller gave up
			c.earliest, c.latest = e.Header.Unix(op.Start)-clockTolerance, math.MaxInt64
		}
		l.add(e.rules, &op.Event, c)
	}
	return l
}

// timeOf returns the time of a write's event, or zero if the reply with its stamp was lost.
func timeOf(op *record.Op) int64 { return cmp.Or(op.Time, op.Stamp) }

// checkValues requires each value of a status in ops to lie within the ledger's bounds.
func (e *evidence) checkValues(r *Result, l ledger, ops []*record.Op, status string) {
	for _, op := range ops {
		for _, f := range e.rules.Features {
			v := op.Features[f.Name]
			if v.Status != status || v.Value == nil && !mayBeEmpty(f) {
				continue
			}
			cutoff := op.Start
			if status == record.Stale && v.AgeMS != nil {
				cutoff -= time.Duration(min(*v.AgeMS, op.Start.Milliseconds()+1)) * time.Millisecond
			}
			allowed := l.judge(f, op, cutoff)
			r.require(allowed.allows(v.Value), func() string {
				key, _ := f.Key(op.Fields)
				return fmt.Sprintf("%v: %s of %s is %s, but what was acknowledged by %.3fs allows %v", op, f.Name, key, spell(v.Value), cutoff.Seconds(), allowed)
			})
		}
	}
}

func mayBeEmpty(f *rules.Feature) bool { return f.Picks() && f.Same == "" }

func spell(value *int64) string {
	if value == nil {
		return "null"
	}
	return fmt.Sprint(*value)
}

func okValues(e *evidence, r *Result)    { e.checkValues(r, e.sentLedger(), e.Ops, record.OK) }
func staleValues(e *evidence, r *Result) { e.checkValues(r, e.sentLedger(), e.Ops, record.Stale) }

func replyShapes(e *evidence, r *Result) {
	for _, op := range e.Ops {
		if op.Error == "" && op.Way != record.Import {
			flaw := e.replyFlaw(op)
			r.require(flaw == "", func() string { return fmt.Sprintf("%v: %s", op, flaw) })
		}
	}
}

func (e *evidence) replyFlaw(op *record.Op) string {
	// The bounds follow as_of, so a wrong one could excuse a low value.
	timely := e.Header.Unix(op.Start)-clockTolerance <= op.AsOf && op.AsOf <= e.Header.Unix(op.End)+clockTolerance
	if !timely && hasStatus(op, record.OK) {
		return fmt.Sprintf("as_of is %d ms from the request's start", op.AsOf-e.Header.Unix(op.Start))
	}
	if op.IsWrite() && !slices.Contains([]string{record.Stored, record.Unknown, record.Refused}, op.Outcome) {
		return fmt.Sprintf("the outcome is %q", op.Outcome)
	}
	for _, f := range e.rules.Features {
		v, present := op.Features[f.Name]
		switch expected := belongsInReply(f, op); {
		case expected && !present && !e.wasDropped(op, f.Name):
			return f.Name + " is missing"
		case present && !expected:
			return f.Name + " doesn't apply"
		case present && (f.Same != "" && op.Fields[f.Same] == "") != (v.Reason == record.MissingField):
			return fmt.Sprintf("%s is %s with the reason %q", f.Name, v.Status, v.Reason)
		case present && !wellFormed(v, mayBeEmpty(f)):
			return fmt.Sprintf("%s is %q, with value: %t, age: %t, reason: %q",
				f.Name, v.Status, v.Value != nil, v.AgeMS != nil, v.Reason)
		}
	}
	return ""
}

func hasStatus(op *record.Op, status string) bool {
	for _, v := range op.Features {
		if v.Status == status {
			return true
		}
	}
	return false
}

func belongsInReply(f *rules.Feature, op *record.Op) bool {
	if op.IsWrite() {
		return f.Applies(op.Type, op.Fields)
	}
	_, keyed := f.Key(op.Fields)
	return keyed
}

func wellFormed(v record.Value, mayBeEmpty bool) bool {
	flagged := v.Reason != "" && v.AgeMS != nil && *v.AgeMS >= 0
	switch v.Status {
	case record.OK:
		return v.Value != nil || mayBeEmpty
	case record.Stale:
		return (v.Value != nil || mayBeEmpty) && flagged
	case record.Unavailable:
		return v.Value == nil && flagged
	}
	return false
}

// duplicateFlags judges the two clear cases: no other copy had been sent, or one on a common counter
// had been acknowledged.
func duplicateFlags(e *evidence, r *Result) {
	for _, op := range e.Ops {
		if !op.IsWrite() || op.Trouble() != "" || op.Way == record.Import {
			continue
		}
		alone, known := true, false
		for _, other := range e.writes[op.ID] {
			if other != op && other.MayCount() && other.Start <= op.End {
				alone = false
				known = known || other.Outcome == record.Stored && other.End < op.Start && e.shareCounter(op, other)
			}
		}
		if alone || known {
			r.require(op.Duplicate == known, func() string { return fmt.Sprintf("%v: duplicate is %t", op, op.Duplicate) })
		}
	}
}

func (e *evidence) shareCounter(a, b *record.Op) bool {
	return slices.ContainsFunc(e.rules.Features, func(f *rules.Feature) bool {
		keyA, _ := f.Key(a.Fields)
		keyB, _ := f.Key(b.Fields)
		lost, _ := e.lossesOf(b).on(f)
		return keyA == keyB && lost.from > a.End && !e.wasDropped(a, f.Name) && f.Counts(a.Type, a.Fields) && f.Counts(b.Type, b.Fields)
	})
}
