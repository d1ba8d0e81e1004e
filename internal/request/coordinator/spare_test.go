package coordinator

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// withSlowest returns a fixture whose node 3 took longest over its last answer.
func withSlowest(t *testing.T) *fixture {
	f := newFixture(t, 3)
	f.write()
	for _, id := range f.layout.Shards[0].Seats {
		f.clock.Run(100 * time.Microsecond)
		f.answer(id, replica{})
	}
	return f
}

// spares returns the nodes whose newest call has the flag.
func (f *fixture) spares() (spares []cluster.NodeID) {
	for _, id := range f.layout.Shards[0].Seats {
		if calls := f.asked[id]; len(calls) > 0 && calls[len(calls)-1].Parts[0].Flags&wire.Spare != 0 {
			spares = append(spares, id)
		}
	}
	return spares
}

func TestWhoIsTheSpare(t *testing.T) {
	for name, c := range map[string]struct {
		act  func(*fixture)
		want []cluster.NodeID
	}{
		"the slowest":                    {func(f *fixture) { f.write() }, []cluster.NodeID{3}},
		"nobody in a read":               {func(f *fixture) { f.read() }, nil},
		"nobody in a strict write":       {func(f *fixture) { f.submit(Call{Write: true, Strict: true}) }, nil},
		"nobody without time for recall": {func(f *fixture) { f.submit(Call{Write: true, Timeout: 2 * leastRecall}) }, nil},
		"nobody else while one is down": {func(f *fixture) {
			f.LinkDown(1)
			f.write()
		}, nil},
		"one that has gone silent": {func(f *fixture) {
			f.write()
			f.answer(2, replica{})
			f.answer(3, replica{})
			f.clock.Run(time.Millisecond)
			f.write()
		}, []cluster.NodeID{1}},
		"one that is quick to refuse": {func(f *fixture) {
			f.write()
			f.answer(1, replica{refusal: wire.NotServing})
			f.answer(2, replica{})
			f.answer(3, replica{})
			f.write()
		}, []cluster.NodeID{1}},
	} {
		f := withSlowest(t)
		if c.act(f); !slices.Equal(f.spares(), c.want) {
			t.Errorf("%s: the spares are %v", name, f.spares())
		}
	}
}

func TestASpareThatOnlyStoredIsNoPartOfTheAnswer(t *testing.T) {
	f := withSlowest(t)
	call := f.write()
	f.answer(3, replica{busy: true})
	f.answer(1, replica{base: 2})
	f.wantWaiting(call)
	f.answer(2, replica{base: 2, pending: []uint64{7}})
	f.want(call, answer.Stored, exactly(4))
	if f.clock.Run(timeout); len(f.asked[3]) != 0 {
		t.Error("it was asked again")
	}
}

func TestTheSpareIsRecalledWhenAnotherIsSilent(t *testing.T) {
	f := withSlowest(t)
	call := f.write()
	f.answer(3, replica{busy: true})
	f.answer(1, replica{base: 2})
	f.clock.Run(leastRecall + timerGrain)
	f.answer(3, replica{busy: true, base: 2, pending: []uint64{7}})
	f.want(call, answer.Stored, exactly(4))
	if len(f.asked[1]) != 0 || len(f.asked[2]) != 1 {
		t.Error("the others were asked again")
	}
}

func TestASparesLateAnswerDoesNotStandForItsNext(t *testing.T) {
	f := withSlowest(t)
	call := f.write()
	f.answer(1, replica{applied: 9, base: 2})
	f.answer(2, replica{applied: 1, pending: []uint64{7}}) // they don't fit, so all three are asked to settle
	f.clock.Run(2 * timerGrain)
	f.answer(3, replica{busy: true})
	if f.clock.Run(leastRecall + timerGrain); len(f.asked[3]) != 1 {
		t.Fatalf("it has %d calls to answer", len(f.asked[3]))
	}
	f.answer(1, replica{applied: 10, base: 3})
	f.answer(3, replica{busy: true, applied: 10, base: 3})
	f.want(call, answer.Stored, exactly(4))
}
