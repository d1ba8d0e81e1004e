// Package check judges a record against Velocity's promises.
//
// It knows only what a caller can see, and imports nothing from the product.
package check

import (
	"fmt"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

const maxExamples = 5

// A Result is the verdict on one promise.
type Result struct {
	Name       string   `json:"name"`
	Promise    string   `json:"promise"`
	Checked    int      `json:"checked"` // zero if the run never put the promise to the test
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// require counts one test of the promise. It calls describe only for a violation.
func (r *Result) require(kept bool, describe func() string) {
	r.Checked++
	if kept {
		return
	}
	r.Violations++
	if len(r.Examples) < maxExamples {
		r.Examples = append(r.Examples, describe())
	}
}

type promise struct {
	name, text string
	check      func(*evidence, *Result)
}

var promises = []promise{
	{"ok", "an ok value counts every acknowledged event once, and nothing unsent or refused", okValues},
	{"stale", "a stale value is true to its age", staleValues},
	{"flagged", "a reply has every feature that applies, and no value where it is unavailable", replyShapes},
	{"duplicate", "a reply says whether its id was known", duplicateFlags},
	{"limit", "of simultaneous attempts, at most L x replicas / majority see L or less", ordinaryLimits},
	{"strict", "of simultaneous strict attempts, at most L see L or less", strictLimits},
	{"durable", "every acknowledged event is in the log", acknowledgedAreLogged},
	{"refused", "no refused event is in the log", refusedAreNotLogged},
	{"genuine", "the log holds nothing that wasn't sent", loggedWereSent},
	{"whole", "in the end an event counts on all its keys or on none", eventsAreWhole},
	{"buckets", "closed buckets equal a recount of the log", bucketsEqualRecount},
	{"audit", "the audit finds no difference", auditIsClean},
	{"available", "callers of healthy nodes notice nothing while a minority is faulty", healthyCallersSucceed},
	{"minority", "a minority refuses writes", minorityRefuses},
	{"ready", "a returning node isn't ready before it has caught up", notReadyWhileBehind},
	{"recovers", "the cluster recovers by itself, and no process dies", clusterRecovers},
}

// evidence is a record with the indexes that the checks share.
type evidence struct {
	*record.Record
	rules  *rules.Set
	writes map[string][]*record.Op   // by event id
	logged map[string][]record.Event // likewise
	rows   []loggedRow

	erasures map[fieldValue]*record.Fault
}

func gather(rec *record.Record) (*evidence, error) {
	set, err := rules.Parse([]byte(rec.Header.Features))
	if err != nil {
		return nil, fmt.Errorf("the record's features: %w", err)
	}
	e := &evidence{Record: rec, rules: set, writes: map[string][]*record.Op{}, erasures: erasuresOf(rec)}
	for _, op := range rec.Ops {
		if op.IsWrite() {
			e.writes[op.ID] = append(e.writes[op.ID], op)
		}
	}
	if rec.Final != nil {
		e.logged = map[string][]record.Event{}
		for _, row := range rec.Final.Events {
			e.logged[row.ID] = append(e.logged[row.ID], row)
		}
		e.rows = e.matchRows()
	}
	return e, nil
}

// Record checks every promise.
func Record(rec *record.Record) (*Report, error) {
	e, err := gather(rec)
	if err != nil {
		return nil, err
	}
	report := summarize(e)
	for _, p := range promises {
		result := Result{Name: p.name, Promise: p.text}
		p.check(e, &result)
		report.Results = append(report.Results, result)
	}
	return report, nil
}

// Settled reports whether the final reads agree with the log. Until they do, an unacknowledged event
// may still be on its way to some of its keys.
func Settled(rec *record.Record) bool {
	e, err := gather(rec)
	if err != nil {
		return false
	}
	var result Result
	eventsAreWhole(e, &result)
	return result.Violations == 0
}
