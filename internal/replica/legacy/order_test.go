package legacy

import (
	"testing"
	"time"

	"example.com/velocity/internal/event"
)

func TestABacklogIsOrderedInStepsUnlessSomebodyWaits(t *testing.T) {
	const rows, apart = 10 * smallBacklog, orderEvery / smallBacklog
	var pending pendingRows
	for i := range rows {
		pending.add(&share{sender: event.Sender(i)}, nil, time.Duration(i)*apart)
	}
	start, now := pending.head, rows*apart
	if end := pending.batchEnd(0, 0, now); end-start < 2*smallBacklog || end-start > 3*smallBacklog {
		t.Errorf("the first batch has %d of %d rows", end-start, rows)
	}
	if end := pending.batchEnd(0, pending.end, now); end != pending.end {
		t.Errorf("an urgent batch leaves %d rows", pending.end-end)
	}
	if end := pending.batchEnd(pending.end-3*smallBacklog/2, 0, now); end != pending.end {
		t.Errorf("an ordinary batch leaves %d rows", pending.end-end)
	}
}
