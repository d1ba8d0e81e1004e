package inspect

import (
	"context"
	"errors"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestLargeExplanationsTakeTurnsAndSmallOnesDoNotWait(t *testing.T) {
	room := NewRoom(1 << 30)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	explain := func(ctx context.Context, copies int, meanwhile func()) error {
		return room.Within(ctx, func(v View) error {
			defer meanwhile()
			return v.claim.Grow(copies)
		})(View{})
	}
	for range 2 {
		must.Succeed(t, explain(t.Context(), maxExplained, func() {
			must.Succeed(t, explain(impatient, fewCopies, func() {}))
			if err := explain(impatient, fewCopies+1, func() {}); !errors.Is(err, errNoTurn) {
				t.Errorf("a second large one got %v", err)
			}
		}))
	}
}
