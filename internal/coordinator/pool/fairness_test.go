package pool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/testing/knownbug"
)

func TestOneCallersFloodGetsNoOtherCallersCallRefused(t *testing.T) {
	q := newTestQueue()
	q.run(2*burstFor, 200, 10)
	q.add(200, coordinator.Hurry)
	other := q.add(1, coordinator.Hurry)[0]
	q.run(10*time.Millisecond, 200, 10)
	var broken error
	if slices.Contains(q.refused, other) {
		broken = errors.New("a lone call was shed with the flood, since the queue doesn't know whose calls it holds")
	}
	knownbug.Shows(t, "overload refuses all callers alike", broken)
}
