package feature

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// An Action is what a change does to a name.
type Action string

// The actions.
const (
	Add    Action = "add"
	Change Action = "change"
	Drop   Action = "drop"
)

// A Difference is one thing that differs between two definitions.
type Difference struct {
	Action Action `json:"action"`
	What   string `json:"what"` // "field", "event type" or "feature"
	Name   string `json:"name"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
}

// Diff lists what evolving s into wanted would change. Order in a file means nothing, and fields and event types are never dropped.
func (s *Set) Diff(wanted *Set) (diff []Difference) {
	for _, field := range wanted.Fields {
		if number, known := s.FieldNumber(field.Name); !known {
			diff = append(diff, Difference{Add, "field", field.Name, "", field.Kind()})
		} else if s.Fields[number] != field {
			diff = append(diff, Difference{Change, "field", field.Name, s.Fields[number].Kind(), field.Kind()})
		}
	}
	for _, name := range wanted.Types {
		if !slices.Contains(s.Types, name) {
			diff = append(diff, Difference{Action: Add, What: "event type", Name: name})
		}
	}
	for _, f := range wanted.Features {
		if old := s.Feature(f.Name); old == nil {
			diff = append(diff, Difference{Add, "feature", f.Name, "", f.Rule()})
		} else if !old.same(f) {
			diff = append(diff, Difference{Change, "feature", f.Name, old.Rule(), f.Rule()})
		}
	}
	for _, f := range s.Features {
		if wanted.Feature(f.Name) == nil {
			diff = append(diff, Difference{Drop, "feature", f.Name, f.Rule(), ""})
		}
	}
	return diff
}

// Matches reports whether evolving s into wanted would change nothing.
func (s *Set) Matches(wanted *Set) bool {
	return s.keepsIDMemory(&wanted.IDRule) == nil && len(s.Diff(wanted)) == 0
}

// Losses says in one phrase what evolving s into wanted would lose: features that callers may read, and history.
// It is empty if there is nothing. A feature that only changes is counted afresh from the log, and so can be changed back.
func (s *Set) Losses(wanted *Set) string {
	var dropped, losses []string
	for _, d := range s.Diff(wanted) {
		if d.Action == Drop {
			dropped = append(dropped, d.Name)
		}
	}
	if len(dropped) > namesInLosses {
		dropped = append(dropped[:namesInLosses], fmt.Sprintf("and %d more", len(dropped)-namesInLosses))
	}
	if dropped != nil {
		losses = append(losses, "drops "+strings.Join(dropped, ", "))
	}
	if before, after := s.longestWindow(), wanted.longestWindow(); after < before {
		losses = append(losses, fmt.Sprintf("shortens the longest window from %s to %s, so that older events expire for good",
			FormatDuration(before), FormatDuration(after)))
	}
	return strings.Join(losses, ", and ")
}

const namesInLosses = 10

func (s *Set) longestWindow() (longest int64) {
	for _, f := range s.Features {
		longest = max(longest, f.Window)
	}
	return longest
}

// Caveats names the new features of next, which Evolve made of s, whose windows the log can't or may not cover,
// and says if the log will keep less.
func (s *Set) Caveats(next *Set, now int64) (caveats []string) {
	for _, f := range next.Features {
		switch kept := s.Reach(); {
		case !f.AwaitsBackfill():
		case next.declaredAt(f) == notYet:
			caveats = append(caveats, fmt.Sprintf("%s needs a field or event type that logged events lack, so it will be unavailable for its first %s.",
				f.Name, FormatDuration(f.Window)))
		case next.declaredAt(f) > f.WindowStart(now):
			caveats = append(caveats, fmt.Sprintf("The log has all that %s needs only from %s on, so it will be "+
				"unavailable until its window starts there.", f.Name, time.UnixMilli(next.declaredAt(f)).UTC().Format(time.RFC3339)))
		case f.Window+f.Bucket > kept:
			caveats = append(caveats, fmt.Sprintf("%s looks back further than the %s that the log keeps. If events have expired, it will be "+
				"unavailable until the log covers its window.", f.Name, FormatDuration(kept)))
		}
	}
	if next.Reach() < s.Reach() {
		caveats = append(caveats, fmt.Sprintf("The log will keep %s of events instead of %s. Older ones expire for good.",
			FormatDuration(next.Reach()), FormatDuration(s.Reach())))
	}
	return caveats
}

// Kind spells the field's type as a feature file does.
func (f Field) Kind() string {
	if f.Type == Network {
		return fmt.Sprintf("{network: %s, v4_bits: %d, v6_bits: %d}", f.From, f.V4Bits, f.V6Bits)
	}
	return string(f.Type)
}

var kindNames = [...]string{Sum: "sum", Distinct: "distinct", Max: "max", FirstSeen: "first_seen", LastSeen: "last_seen"}

// Rule spells all but the feature's name as a feature file does. Features that count the same have the same Rule.
func (f *Feature) Rule() string {
	rule := fmt.Sprintf("events: %s, by: [%s], window: %s",
		sortedList(f.Events), strings.Join(f.By, ", "), FormatDuration(f.Window))
	if f.Bucket != DefaultBucket(f.Window) {
		rule += ", bucket: " + FormatDuration(f.Bucket)
	}
	if f.Of != "" {
		rule += ", " + kindNames[f.Kind] + ": " + f.Of
	} else if f.Kind != Count {
		rule += ", " + kindNames[f.Kind] + ": true"
	}
	var filters []string
	for _, filter := range f.Where {
		var quoted []string
		for _, value := range filter.Values {
			quoted = append(quoted, fmt.Sprintf("%q", value))
		}
		filters = append(filters, filter.Field+": "+sortedList(quoted))
	}
	slices.Sort(filters)
	if filters != nil {
		rule += ", where: {" + strings.Join(filters, ", ") + "}"
	}
	return rule
}

func sortedList(items []string) string {
	return "[" + strings.Join(slices.Sorted(slices.Values(items)), ", ") + "]"
}

// FormatDuration spells whole seconds, given in milliseconds, as a feature file does.
func FormatDuration(ms int64) string {
	switch {
	case ms%Day == 0 && ms > Day:
		return fmt.Sprint(ms/Day, "d")
	case ms%Hour == 0:
		return fmt.Sprint(ms/Hour, "h")
	case ms%Minute == 0:
		return fmt.Sprint(ms/Minute, "m")
	}
	return fmt.Sprint(ms/Second, "s")
}
