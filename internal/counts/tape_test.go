package counts_test

import (
	"testing"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/must"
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

func TestRepliesInOrderRepeatNothingAndALossHeals(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{TapeAfter: 1}, roomy)
	follower, q := &r.merger.Follower, question{family: r.short(), follower: &r.merger.Follower}
	events := 0
	// serve answers a frame that was sent with what the follower had earlier.
	serve := func(following snapshot.Following) (pieces []byte, reply snapshot.Reply) {
		events++
		a := auth{id: events, card: events, time: r.now}
		r.hold(a)
		query := counts.Query{
			Family: q.family, Key: q.family.Key(a.event()), AsOf: r.now, News: new(counts.News), Following: following, InOrder: true,
		}
		reply.Data, _ = r.Read(nil, &query)
		return query.News.Drain(nil), reply
	}
	deliver := func(pieces []byte, reply snapshot.Reply) bool {
		must.Succeed(t, follower.Take(1, 0, pieces, 0))
		result, fits := r.merge(q, reply)
		return fits && result.Values[distinctBit] == int64(events)
	}
	deliver(serve(nil))
	deliver(serve(nil))
	old := follower.AppendFollowing(nil, 1, oneNode)
	for n := range 50 {
		if pieces, reply := serve(old); !deliver(pieces, reply) || n > 0 && len(pieces) > 80 {
			t.Fatalf("frame %d is wrong, or takes %d bytes", n, len(pieces))
		}
	}
	serve(old) // and its reply is lost
	if deliver(serve(old)) || !deliver(serve(follower.AppendFollowing(nil, 1, oneNode))) {
		t.Error("only the reply that follows the gap should fail to fit")
	}
}
