package results

import "fmt"

// A Minute says what state the nodes were in during one minute of a long run.
type Minute struct {
	Loads     float64 `json:"loads_per_event"`   // of an average node
	Work      float64 `json:"work_us_per_event"` // its CPU, but for polling
	Evictions float64 `json:"evictions_per_event"`
	Lapping   float64 `json:"lapping_share"` // of the time
	Runs      float64 `json:"runs"`          // the most of any node
	Lag       float64 `json:"recompute_lag_s"`
}

func (m Minute) String() string {
	return fmt.Sprintf("%.1f µs an event, %.1f loads and %.0f evictions for 100 events, a lap for %.0f%% of it, up to %.0f runs and %.0f s of lag",
		m.Work, 100*m.Loads, 100*m.Evictions, 100*m.Lapping, m.Runs, m.Lag)
}
