package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/testing/must"
)

// sentRow returns the row of an event that is so old when it is sent, and its call's as_of.
func sentRow(t *testing.T, age time.Duration) (row event.Row, asOf int64) {
	t.Helper()
	s := newShard(t)
	s.Run(age)
	must.Get(row.Decode(s.submit().frames[1][0].Rows))
	return row, s.call.AsOf
}

func TestALiveEventArrivesAtItsAsOfWheneverItIsLogged(t *testing.T) {
	for _, age := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} {
		row, asOf := sentRow(t, age)
		for _, wait := range []int64{20, 3000} {
			if arrived := entry.Arrival(&row.Event, asOf+wait); arrived != asOf {
				t.Errorf("an event of %v before, logged after %d ms, arrived %d ms after its as_of", age, wait, arrived-asOf)
			}
		}
	}
}

func TestALiveGuestMayLackAHomeOnlyOnceItIsHandedOn(t *testing.T) {
	row, asOf := sentRow(t, time.Second)
	if row.Flags = 0; row.MayLackHome(0) {
		t.Error("a live guest would never be pruned")
	}
	row.Event.Version += 1000 // which takes another byte
	must.Succeed(t, row.Event.Decode(row.Event.AppendArrived(nil, 0)))
	if stamp, _ := row.Event.Stamp(); !row.MayLackHome(0) || stamp != (event.Stamp{Arrived: asOf}) {
		t.Errorf("handed on, it has %+v", stamp)
	}
}
