package counters_test

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestASoughtValueIsAnsweredOnceAtWhateverStepTheStoreCloses(t *testing.T) {
	for steps, answeredFirst := 0, false; !answeredFirst; steps++ {
		s := withRuns(t)
		var row event.Row
		must.Get(row.Decode(s.frameOf([]auth{{device: 1}}).Rows))
		var ends []error
		count := s.defs().Group(longSlot).Features[countBit]
		s.LoggedValue(count, &row.Event, s.now, func(_ *int64, _ bool, err error) { ends = append(ends, err) })

		left := steps
		s.sim.RunUntil(func() bool {
			left--
			return left < 0 || len(ends) > 0
		}, time.Second)
		answeredFirst = len(ends) > 0
		s.Close()
		s.sim.Run(time.Second)
		if len(ends) != 1 || !answeredFirst && !errors.Is(ends[0], counters.ErrClosed) {
			t.Fatalf("closed after %d steps, it was answered with %v", steps, ends)
		}
	}
}
