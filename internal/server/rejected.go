package server

import (
	"errors"
	"log/slog"

	"example.com/velocity/internal/coordinator/intake"
)

// noteRejected counts and logs a request that was turned down as a mistake. A message may repeat a value, so it isn't logged.
func (e *entrance) noteRejected(caller string, err error, write bool) {
	mistake, ok := errors.AsType[*intake.Error](err)
	if !ok {
		return
	}
	kind := "read"
	if write {
		kind = "event"
	}
	e.metrics.ObserveRejection(kind, string(mistake.Code))
	e.quiet.logOnce("rejected "+caller+kind+string(mistake.Code), slog.LevelWarn, "rejected a caller's "+kind,
		"caller", caller, "code", mistake.Code, "field", mistake.KnownField())
}
