package intake_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

const chosenAt = 1000 * feature.Day

func withFeatures(features ...string) *feature.Set {
	text := "fields: {card: key, amount: integer}\nfeatures:\n"
	for _, f := range features {
		text += "  - {events: a, by: card, " + f + "}\n"
	}
	return must.Get(featurefile.Parse("f", []byte(text)))
}

func choosing(defs *feature.Set, windows ...intake.Window) (*intake.Request, error) {
	r := new(intake.Request)
	if err := r.Record(defs, derivedHasher, &intake.Event{ID: "1", Type: "a", Fields: []intake.Field{intake.Text("card", "c")}}, chosenAt); err != nil {
		return nil, err
	}
	return r, r.Choose(windows, chosenAt)
}

// windowAnswers gives every feature one value, and each Choice the number 7.
func windowAnswers(r *intake.Request, features int, each answer.Value, asOf int64) (answers []string) {
	var values answer.Values
	values.Reset(features + len(r.Choices))
	for i := range features {
		values.Set(i, each)
	}
	for i := range r.Choices {
		values.SetOK(features+i, 7)
	}
	for a := range r.WindowAnswers(&values, asOf) {
		answers = append(answers, fmt.Sprint(a.Name, " ", a.Status, " ", a.Value.Value, " ", a.Reason))
	}
	return answers
}

func TestAChosenWindowIsOKOnlyWhileItsFeatureIsAndStillHoldsIt(t *testing.T) {
	before := withFeatures("name: dropped, window: 1h", "name: kept, window: 1h")
	r := must.Get(choosing(before,
		intake.Window{Name: "fixed", Feature: "kept", From: intake.At(time.UnixMilli(chosenAt - feature.Hour))},
		intake.Window{Name: "other", Feature: "dropped", From: intake.Ago(time.Hour)},
		intake.Window{Name: "sliding", Feature: "kept", From: intake.Ago(time.Hour)}))
	expect := func(features int, each answer.Value, asOf int64, want ...string) {
		t.Helper()
		if got := windowAnswers(r, features, each, asOf); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	ok := answer.Value{Status: answer.OK, Value: 9}
	expect(2, ok, chosenAt, "fixed ok 7 ", "other ok 7 ", "sliding ok 7 ")
	expect(2, answer.Value{Status: answer.Stale, Value: 9, Reason: answer.Timeout}, chosenAt, "fixed stale 7 timeout", "other stale 7 timeout", "sliding stale 7 timeout")
	expect(2, answer.Value{Status: answer.Unavailable, Reason: answer.Erasing}, chosenAt,
		"fixed unavailable 0 erasing", "other unavailable 0 erasing", "sliding unavailable 0 erasing")
	expect(2, ok, chosenAt+feature.Minute, "fixed unavailable 0 invalid_window", "other ok 7 ", "sliding ok 7 ")
	r.Upgrade(must.Get(before.Evolve(withFeatures("name: kept, window: 1h"))))
	expect(1, ok, chosenAt, "fixed ok 7 ", "other unavailable 0 invalid_window", "sliding ok 7 ")
}

func TestSomeWindowsCannotBeChosen(t *testing.T) {
	hour := intake.Window{Name: "w", Feature: "f", From: intake.Ago(time.Hour)}
	for keys, want := range map[string]string{
		"window: 2h, reset_on: {events: b}": "reset_on", "window: 2h, last: amount": "last", "window: 2h, same: amount, of_last: 2": "same", "window: 10m": "starts before",
	} {
		if _, err := choosing(withFeatures("name: f, "+keys), hour); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", keys, err)
		}
	}
	for count, want := range map[int]string{2: "twice", feature.MaxChosen + 1: "more than 16"} {
		if _, err := choosing(withFeatures("name: f, window: 2h"), slices.Repeat([]intake.Window{hour}, count)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%d windows gave %v", count, err)
		}
	}
}
