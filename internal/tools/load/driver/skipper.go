package driver

import "time"

// A Skipper keeps one of the generator's queues from outlasting the requests' timeout. Once a request in it is a whole timeout
// old, requests are skipped until the queue has nearly caught up. If only the overdue ones were, the queue would stay a timeout
// behind, and every answer would be late however well the cluster served.
type Skipper struct {
	Timeout  time.Duration
	skipping bool
}

// Skips takes how long ago the queue's next request was due.
func (s *Skipper) Skips(behind time.Duration) bool {
	s.skipping = behind > s.Timeout || s.skipping && behind > s.Timeout/8
	return s.skipping
}
