package jsonbody

import (
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
)

var windowKeys = []string{"feature", "from", "to"}

// window reads one entry of windows, such as "today": {"feature": "card_spend_32d", "from": "2027-01-09T05:00:00Z"}.
func (d *Decoder) window() (err error) {
	var w intake.Window
	if w.Name, err = d.name(); err != nil {
		return err
	}
	err = d.object("each of the windows", windowKeys, func(key string) (err error) {
		switch key {
		case "feature":
			w.Feature, err = d.text(key)
		case "from":
			w.From, err = d.bound(w.Name, key)
		default:
			w.To, err = d.bound(w.Name, key)
		}
		return err
	})
	d.event.Windows = append(d.event.Windows, w)
	return err
}

func (d *Decoder) bound(window, key string) (b feature.Bound, _ error) {
	text, err := d.value()
	switch {
	case err != nil || text == "null":
		return b, err
	case text[0] == '"':
		text, _ = unquote(text)
		b, err = intake.ParseBound(text)
	default:
		var at time.Time
		at, err = intake.ParseMillis(text)
		b = intake.At(at)
	}
	if err != nil {
		return b, intake.Errorf(intake.InvalidRequest, window,
			"the %s of window %q must be RFC 3339, Unix milliseconds as a number, or a duration such as 90s, 1h30m or 7d", key, intake.Clip(window))
	}
	return b, nil
}
