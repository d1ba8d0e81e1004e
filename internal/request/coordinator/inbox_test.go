package coordinator

import "testing"

func TestAFrameIsLeftOnlyWithSomebodyWhoWillTakeIt(t *testing.T) {
	var in inbox
	frame := []byte("a")
	if in.leave(1, frame) || !in.leave(2, frame) || !in.leave(3, []byte("b")) {
		t.Fatal("the first reader should attend, and the others leave their frames")
	}
	frame[0] = 'x'
	taken := in.take()
	if !in.leave(1, frame) || len(taken) != 2 || taken[0].from != 2 || string(taken[0].sections)+string(taken[1].sections) != "ab" {
		t.Fatalf("took %+v", taken)
	}
	if len(in.take()) != 1 || len(in.take()) != 0 || in.leave(1, frame) {
		t.Error("the attendance should end once nothing is left")
	}
}
