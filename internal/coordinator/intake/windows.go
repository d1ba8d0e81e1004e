package intake

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// OutsideWindow is the reason given for a chosen window that was sound when its call began, and isn't as of the reply.
const OutsideWindow answer.Reason = "invalid_window"

const maxWindowName = 64

// A Window asks for a feature over part of its declared window.
type Window struct {
	Name     string // under which the reply has it
	Feature  string
	From, To feature.Bound // To may be left out
}

// At returns the bound at a time. The zero time gives none.
func At(t time.Time) feature.Bound {
	if t.IsZero() {
		return feature.Bound{}
	}
	return feature.Bound{Kind: feature.AtTime, Millis: t.UnixMilli()}
}

// Ago returns the bound at so long before the reply's as_of.
func Ago(d time.Duration) feature.Bound {
	return feature.Bound{Kind: feature.BeforeAsOf, Millis: d.Milliseconds()}
}

// ParseBound reads a duration before the reply's as_of, or a time in RFC 3339.
func ParseBound(text string) (feature.Bound, error) {
	if millis, ok := feature.ParseDuration(text); ok {
		return feature.Bound{Kind: feature.BeforeAsOf, Millis: millis}, nil
	}
	at, err := ParseTime(text)
	return At(at), err
}

// chosen is a Window that a request has taken. Its strings are its own.
type chosen struct {
	Window
	planned
	label int // its place among the Choices, unless it has a lack that leaves it unasked
}

// Choose follows Record or Read, and adds windows to the request. It checks them as of now.
func (r *Request) Choose(windows []Window, now int64) error {
	if len(windows) > feature.MaxChosen {
		return Errorf(InvalidRequest, "windows", "windows has more than %d entries", feature.MaxChosen)
	}
	var e event.Event
	_ = e.Decode(r.Encoded) // it was encoded here
	r.chosen = slices.Grow(r.chosen, len(windows))[:len(windows)]
	for i, w := range windows {
		f := r.defs.Feature(w.Feature)
		if err := cmp.Or(checkSpelling(w, windows[:i]), checkFit(w, f, &e, now)); err != nil {
			r.chosen = r.chosen[:0]
			return err
		}
		if w.Feature = f.Name; w.Name == r.chosen[i].Name { // a caller tends to use the same names each time
			w.Name = r.chosen[i].Name
		} else {
			w.Name = strings.Clone(w.Name)
		}
		r.chosen[i].Window = w
	}
	r.planChosen(&e)
	return nil
}

// checkSpelling finds the mistakes that no definitions or clock could put right.
func checkSpelling(w Window, earlier []Window) error {
	switch {
	case w.Name == "" || len(w.Name) > maxWindowName || !utf8.ValidString(w.Name):
		return Errorf(InvalidRequest, "windows", "a window's name must be 1 to %d bytes of UTF-8", maxWindowName)
	case slices.ContainsFunc(earlier, func(other Window) bool { return other.Name == w.Name }):
		return Errorf(InvalidRequest, w.Name, "window %q is given twice", w.Name)
	case w.Feature == "" || w.From.Kind == feature.Unbounded:
		return Errorf(InvalidRequest, w.Name, "window %q needs a feature and a from", w.Name)
	case w.From.Millis < 0 || w.To.Millis < 0:
		return Errorf(InvalidRequest, w.Name, "window %q has a negative duration, or a time before 1970", w.Name)
	}
	return nil
}

func checkFit(w Window, f *feature.Feature, e *event.Event, now int64) error {
	if f == nil {
		return Errorf(UnknownFeature, w.Feature, "window %q names the feature %q, which is not declared in the feature file", w.Name, Clip(w.Feature))
	} else if why := whyUnfit(w, f, e); why != "" {
		return Errorf(InvalidWindow, w.Name, "window %q can't be chosen from %s, since %s", w.Name, f.Name, why)
	}
	switch choice := (feature.Choice{From: w.From, To: w.To}); {
	case choice.Span(f, now).From < f.WindowStart(now):
		return Errorf(InvalidWindow, w.Name, "window %q starts before the window of %s, which now starts at %s (a number is Unix milliseconds)",
			w.Name, f.Name, time.UnixMilli(f.WindowStart(now)).UTC().Format(time.RFC3339))
	case choice.IsEmpty(now):
		return Errorf(InvalidWindow, w.Name, "window %q must have a from that is earlier than its to", w.Name)
	}
	return nil
}

func whyUnfit(w Window, f *feature.Feature, e *event.Event) string {
	if len(e.ID()) > 0 && !f.RepliesTo(e.Type) {
		return "neither its events nor its reply_to has the event's type"
	}
	return f.WhyNotChosen(w.To.Kind != feature.Unbounded)
}

// planChosen makes the Choices, and adds their groups. After an Upgrade a window may no longer fit.
func (r *Request) planChosen(e *event.Event) {
	r.Choices = r.Choices[:0]
	for i := range r.chosen {
		c := &r.chosen[i]
		switch f := r.defs.Feature(c.Feature); {
		case f == nil || whyUnfit(c.Window, f, e) != "":
			c.planned = planned{lack: unfitWindow}
		case f.Group.ByMask&^(e.Present()|r.invalid) != 0:
			c.planned = planned{uint16(f.Index), missingField}
		case len(e.ID()) > 0:
			c.planned = r.planned(f, needsOf(f, e.Type), e.Present())
		default:
			c.planned = r.planned(f, f.Group.ByMask, e.Present())
		}
		if c.isAsked() {
			c.label, r.Choices = len(r.Choices), append(r.Choices, feature.Choice{Feature: int(c.index), From: c.From, To: c.To})
		}
	}
}

// A WindowAnswer is what a reply says of a Window. The Span is zero if its feature has gone.
type WindowAnswer struct {
	Name string
	feature.Span
	answer.Value
}

// WindowAnswers yields one for each Window, given the cluster's values: the features', and then the Choices'.
func (r *Request) WindowAnswers(values *answer.Values, asOf int64) iter.Seq[WindowAnswer] {
	return func(yield func(WindowAnswer) bool) {
		for i := range r.chosen {
			if !yield(r.windowAnswer(&r.chosen[i], values, asOf)) {
				return
			}
		}
	}
}

// windowAnswer gives the window its feature's status, unless something is wrong with the window alone.
func (r *Request) windowAnswer(c *chosen, values *answer.Values, asOf int64) WindowAnswer {
	a := WindowAnswer{Name: c.Name, Value: r.valueOf(c.planned, values, asOf)}
	if c.lack == unfitWindow {
		return a
	}
	f := r.defs.Features[c.index]
	if a.Span = (&feature.Choice{From: c.From, To: c.To}).Span(f, asOf); a.Status == answer.Unavailable {
		return a
	}
	switch own := values.At(len(r.defs.Features) + c.label); {
	case a.From < f.WindowStart(asOf) || own.Status == "":
		a.Value = answer.Value{Status: answer.Unavailable, Reason: OutsideWindow}
	case own.Status == answer.Unavailable:
		a.Value = own
	default:
		a.Value.Value, a.Empty = own.Value, own.Empty
	}
	return a
}
