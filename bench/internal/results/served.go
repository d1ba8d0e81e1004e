package results

import (
	"encoding/json"
	"errors"
	"time"
)

// Served returns the thousands of ok answers that two generators got together, in each second of the one that began later.
func Served(first, later *Run) (thousands []int64, _ error) {
	var a, b struct {
		Started time.Time
		Series  []Second
	}
	if err := errors.Join(json.Unmarshal(first.Report, &a), json.Unmarshal(later.Report, &b)); err != nil {
		return nil, err
	}
	offset := int(b.Started.Sub(a.Started).Round(time.Second).Seconds())
	for i, second := range b.Series {
		if at := i + offset; at >= 0 && at < len(a.Series) {
			second.OK += a.Series[at].OK
		}
		thousands = append(thousands, second.OK/1000)
	}
	return thousands, nil
}
