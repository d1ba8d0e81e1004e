package counts_test

import (
	"testing"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/request/snapshot"
)

func TestAHotKeysCopiesAreSentOnceHoweverFarTheLogLags(t *testing.T) {
	const events, bytesEach = 3000, 80
	a := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	b := a.newReplica(counts.Tuning{}, roomy)
	for n := range events {
		scored := auth{id: n, card: 1 + n/2, time: a.now}
		q := question{family: a.short(), scored: &scored, follower: &a.merger.Follower}
		a.hold(scored)
		b.hold(scored)
		fromA, _ := a.read(q)
		fromB, _ := b.read(q)
		result, fits := a.merge(q, fromA, fromB)
		// The first to call the key hot makes the follower ask the second for a tape.
		if turning := n == 24; fits == turning || fits && result.Values[distinctBit] != int64(1+n/2) {
			t.Fatalf("after %d events, fits is %v with %+v", n+1, fits, result)
		}
		if n == events/2 {
			a.record(a.pending[:events/3]...)
		}
	}
	if a.newsBytes > events*bytesEach {
		t.Errorf("%d events took %d bytes", events, a.newsBytes)
	}
}

func TestATapeTakesInWhatOnlyTheLogBrought(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{TapeAfter: 1}, roomy)
	r.hold(auth{id: 1, card: 1, time: r.now})
	r.hold(auth{id: 2, card: 2, time: r.now})
	q := question{family: r.short(), follower: &r.merger.Follower}
	r.expect(q, distinctBit, 2)
	r.expect(q, distinctBit, 2)
	r.record(auth{id: 3, card: 2, time: r.now}, auth{id: 4, card: 4, time: r.now}, auth{id: 1, card: 1, time: r.now})
	r.expect(q, distinctBit, 3)
	r.now += snapshot.TapePeriod.Milliseconds()
	r.expect(q, distinctBit, 3)
}
