package check

import "testing"

func TestALedgerReusesWhatHasLeftEveryWindow(t *testing.T) {
	const window = 60
	var l ledger
	l.init(0)
	var c counter
	for now := int64(1); now <= 100*window; now++ {
		l.turn(now, window+1)
		l.raise(&c, uint64(now), member{sent: now})
		if held := l.sum(&c, now-window, now-window).window; held.sent != min(now, window+1) {
			t.Fatalf("at %d the window holds %d members", now, held.sent)
		}
	}
	if members := l.members.used + l.oldMembers.used; members > 3*window || len(l.buckets) > 2*window {
		t.Errorf("a window of %d takes %d members and %d buckets", window, members, len(l.buckets))
	}
}
