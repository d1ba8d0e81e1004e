package traffic

import (
	"fmt"
	"slices"
)

// An OutcomeForm says how an event's outcome is sent to a cluster that declares the field.
type OutcomeForm string

// The forms.
const (
	WithEvent OutcomeForm = "with-event" // as if it were known at once; the zero value means this too
	OwnEvent  OutcomeForm = "own-event"  // later, with a type and an id of its own
	SameID    OutcomeForm = "same-id"    // later, in a copy of the event
	Revised   OutcomeForm = "revised"    // with the event, and again in a revision that changes the amount, and perhaps the outcome
)

// Follows reports whether the outcome has a request of its own.
func (f OutcomeForm) Follows() bool { return f == OwnEvent || f == SameID || f == Revised }

// Outcomes are the values of the Outcome label, by number: a success and a failure for an auth, and then for a login.
var Outcomes = []string{"approved", "declined", "ok", "wrong_password"}

// One event in failuresOneIn is declined, or has a wrong password.
const failuresOneIn = 10

// setOutcome gives an auth or a login its outcome, which follows from its id.
func (r *Request) setOutcome() {
	number := 2 * uint64(r.Type)
	if Scramble(r.ID)%failuresOneIn == 0 {
		number++
	}
	r.set(Outcome, number)
}

// BecomeOutcome turns an auth or a login into the request that brings its outcome. That has the same time and keys.
func (r *Request) BecomeOutcome(form OutcomeForm) {
	if form == Revised {
		*r = r.Revision()
		return
	}
	r.setOutcome()
	if form == OwnEvent {
		r.Type += AuthOutcome - Auth
	}
}

// CheckOutcomes says why the cluster can't take outcomes in some form.
func (s *Schema) CheckOutcomes(form OutcomeForm) error {
	if form.Follows() && !s.Fields.Has(Outcome) {
		return fmt.Errorf("the cluster doesn't declare the label %s", Outcome)
	}
	if field := s.Definitions.RevisionField(); form == Revised && (field == nil || field.Name != RevisionName) {
		return fmt.Errorf("the cluster doesn't declare the field %s with the type revision", RevisionName)
	}
	for _, t := range []Type{AuthOutcome, LoginOutcome} {
		if form == OwnEvent && !slices.Contains(s.Definitions.Types, t.String()) {
			return fmt.Errorf("no feature of the cluster counts %s events", t)
		}
	}
	return nil
}
