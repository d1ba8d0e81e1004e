package thread

import "testing"

func TestCollectReturnsAfterACollection(t *testing.T) {
	before := collections()
	if Collect(); collections() == before || tied.collecting.Load() {
		t.Errorf("there were %d collections, and now %d; it is still collecting: %v", before, collections(), tied.collecting.Load())
	}
}
