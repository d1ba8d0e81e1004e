package schedule

import (
	"slices"
	"testing"
)

func TestTolerableLeavesEveryShardAMajority(t *testing.T) {
	three := [][]string{{"a", "b", "c"}, {"c", "d", "e"}, {"f", "g", "h"}}
	five := [][]string{{"a", "b", "c", "d", "e"}}
	candidates := []string{"idle", "a", "b", "c", "d", "e", "f", "g"}
	for _, test := range []struct {
		shards [][]string
		count  int
		want   []string
	}{
		{three, 9, []string{"a", "d", "f"}},
		{three, 2, []string{"a", "d"}},
		{five, 9, []string{"a", "b"}},
	} {
		if got := tolerable(test.shards, candidates, test.count); !slices.Equal(got, test.want) {
			t.Errorf("up to %d of %v: got %v, want %v", test.count, test.shards, got, test.want)
		}
	}
}
