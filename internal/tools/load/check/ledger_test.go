package check

import "testing"

func TestALedgerReusesWhatHasLeftEveryWindow(t *testing.T) {
	const window = 60
	var l ledger
	l.init(0)
	var c counter
	all := members{life: window + 1}
	all.init(0)
	for now := int64(1); now <= 100*window; now++ {
		l.raise(&c, all.raise(uint64(now*ledgerCount), member{sent: now}, now), member{sent: now}) // all in the first part
		if held := l.sum(&c, now-window, now-window).window; held.sent != min(now, window+1) {
			t.Fatalf("at %d the window holds %d members", now, held.sent)
		}
	}
	if members := all.parts[0].young.used + all.parts[0].old.used; members > 3*window || len(l.buckets) > 2*window {
		t.Errorf("a window of %d takes %d members and %d buckets", window, members, len(l.buckets))
	}
}
