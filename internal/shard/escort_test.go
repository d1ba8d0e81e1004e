package shard

import (
	"slices"
	"testing"
	"time"
)

func TestTheCourierWaitsForEscortsAndSkipsThoseThatArrived(t *testing.T) {
	c := courier{term: 2, cursors: []uint64{5, 7}, escorts: []*escort{
		{term: 1, first: 6, last: 30, arrived: true}, // another leader may have replaced these entries
		{term: 2, first: 3, last: 8, arrived: true},
		{term: 2, first: 12, last: 14, arrived: true},
		{term: 2, first: 20, last: 22, expires: time.Second},
	}}
	if through := c.beforeEscorts(0); through != 19 {
		t.Errorf("it goes as far as %d while an escort is under way", through)
	}
	if through := c.beforeEscorts(2 * time.Second); through != noIndex {
		t.Errorf("it stops at %d for an escort that has expired", through)
	}
	if got, want := c.unescorted(stretch{6, 25}), []stretch{{9, 11}, {15, 25}}; !slices.Equal(got, want) {
		t.Errorf("it reads %v, want %v", got, want)
	}
}
