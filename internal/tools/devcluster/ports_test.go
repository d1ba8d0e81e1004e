package devcluster

import "testing"

func TestAPortIsNotChosenTwiceBeforeItsNodeListens(t *testing.T) {
	first, second := layout{Ports: make([]int, 1)}, layout{}
	defer first.reserved.Release()
	defer second.reserved.Release()
	if err := first.choosePorts(0); err != nil {
		t.Fatal(err)
	}
	if port, err := second.reserved.Take(first.Ports[0]); err != nil || port == first.Ports[0] {
		t.Errorf("port %d was taken, and the next cluster chose %d: %v", first.Ports[0], port, err)
	}
}
