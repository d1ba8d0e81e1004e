package server

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
)

func TestARefusedCallerDoesNotHideWhyANodeIsRefused(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	e := &entrance{quiet: &quietLog{log: slog.New(slog.NewTextHandler(&log, nil))}}
	e.warnOfRefusal(false, "192.0.2.1:1", errors.New("a caller's reason"))
	e.warnOfRefusal(true, "192.0.2.2:1", errors.New("a node's reason"))
	if !strings.Contains(log.String(), "a node's reason") {
		t.Errorf("the log has only\n%s", &log)
	}
}
