package server

import (
	"time"

	"example.com/velocity/internal/coordinator/admission"
)

// A shedWatch tells from a node's totals why it is turning calls away.
type shedWatch struct {
	refused  admission.Refusals // by its coordinators
	declined uint64             // by its replicas

	cause  string
	seenAt time.Time
}

// why returns the gravest cause since the last look, or else a recent one, so that a pause between bursts is no end.
func (w *shedWatch) why(refused admission.Refusals, declined uint64, now time.Time) string {
	cause := ""
	switch rose := func(c admission.Cause) bool { return refused[c] > w.refused[c] }; {
	case declined > w.declined:
		cause = "its replicas decline calls, since their memory is full or their disk or workers are behind"
	case rose(admission.TooMany):
		cause = "too many calls wait for their shards"
	case rose(admission.ShardFull):
		cause = "a shard's replicas decline its calls"
	case rose(admission.ShardBusy):
		cause = "calls come faster than a shard answers within their timeouts"
	case rose(admission.TooLate):
		cause = "calls have waited too long to be answered within their timeouts"
	}
	w.refused, w.declined = refused, max(declined, w.declined)
	if cause != "" || now.Sub(w.seenAt) > time.Second {
		w.cause, w.seenAt = cause, now
	}
	return w.cause
}
