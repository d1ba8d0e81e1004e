package backtest

import (
	"fmt"
	"regexp"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// A Window is one that every row chooses. Its column follows the features'.
type Window struct {
	Name string
	feature.Choice
}

// windowSpelling allows only names that need no escape in any format.
var windowSpelling = regexp.MustCompile(`^(\w[\w.:-]{0,63})=([^,]+),([^,]+)(?:,([^,]+))?$`)

// ParseWindow reads NAME=FEATURE,FROM or NAME=FEATURE,FROM,TO.
func ParseWindow(text string, defs *feature.Set) (w Window, err error) {
	parts := windowSpelling.FindStringSubmatch(strings.ReplaceAll(text, " ", ""))
	if parts == nil {
		return w, fmt.Errorf("--window %s: write NAME=FEATURE,FROM or NAME=FEATURE,FROM,TO, such as last_week=card_spend_32d,14d,7d", text)
	}
	f := defs.Feature(parts[2])
	if f == nil {
		return w, fmt.Errorf("--window %s: the feature file has no feature %s", text, parts[2])
	} else if why := f.WhyNotChosen(parts[4] != ""); why != "" {
		return w, fmt.Errorf("--window %s can't be chosen, since %s", text, why)
	}
	w.Name, w.Feature = parts[1], f.Index
	if w.From, err = intake.ParseBound(parts[3]); err == nil && parts[4] != "" {
		w.To, err = intake.ParseBound(parts[4])
	}
	switch {
	case err != nil:
		return w, fmt.Errorf("--window %s: each end must be a duration such as 7d, or a time in RFC 3339", text)
	case w.From.Kind == feature.BeforeAsOf && w.From.Millis > f.Window:
		return w, fmt.Errorf("--window %s starts before the window of %s", text, f.Name)
	case w.From.Kind == w.To.Kind && w.IsEmpty(feature.NoEnd):
		return w, fmt.Errorf("--window %s must start before it ends", text)
	}
	return w, nil
}

// appendWindows appends those that lie within the windows of a group's features, as of some time.
func appendWindows(dst []wire.Window, windows []Window, defs *feature.Set, group *feature.Group, asOf int64) []wire.Window {
	for label := range windows {
		if f := defs.Features[windows[label].Feature]; f.Slot == group.Slot {
			if span := windows[label].Span(f, asOf); span.From >= f.WindowStart(asOf) {
				dst = append(dst, wire.Window{Slot: f.Slot, Bit: f.Bit, Label: uint8(label), Span: span})
			}
		}
	}
	return dst
}
