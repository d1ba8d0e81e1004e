package devcluster

import (
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestAFolderRemembersNoRefusedLayoutAndKnowsItsDefaults(t *testing.T) {
	dir := t.TempDir()
	for _, shards := range []int{5000, 1000} {
		if c, err := New(Options{Dir: dir, Shards: shards}); err == nil {
			c.Stop()
			t.Fatalf("%d shards were taken", shards)
		}
	}
	must.Get(New(Options{Dir: dir})).Stop()
	must.Get(New(Options{Dir: dir, Seats: 3, Shards: 1})).Stop()
}
