package cluster

import (
	"fmt"
	"regexp"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func mapOf(nodes int) *Map {
	var members []Node
	for i := range nodes {
		members = append(members, Node{ID: NodeID(i + 1), Zone: fmt.Sprint("zone", i%3)})
	}
	return must.Get(NewMap("blue", "f", members, 0, 0, featurefile.Reference()))
}

func TestAMapOfAnEarlierReleaseKeepsItsShardsAndKeys(t *testing.T) {
	earlier := regexp.MustCompile(`"id":\d+,("seats")|"first_shards":\d+,`).ReplaceAll(mapOf(9).Encode(), []byte("$1"))
	m := must.Get(DecodeMap(earlier))
	for want, hash := range []uint64{0x5555555555555555, 0x5555555555555556, 0xaaaaaaaaaaaaaaab} {
		if got := m.ShardOf(event.Hash{Hi: hash}); int(got) != want || m.Shard(got) != &m.Shards[want] {
			t.Errorf("%x is on shard %d, and was on %d", hash, got, want)
		}
	}
}

func TestFirstSeatsAreSpreadOverZones(t *testing.T) {
	m, leads := mapOf(300), map[string]int{}
	for _, s := range m.Shards {
		leads[m.Node(s.Seats[0]).Zone]++
	}
	for zone, count := range leads {
		if count > 34 {
			t.Errorf("%s leads %d shards of 100", zone, count)
		}
	}
}

func TestWhatARetiredShardHadLetGoStaysAGap(t *testing.T) {
	const now, expired = 100 * feature.Day, 60 * feature.Day
	m := mapOf(6)
	for m.BeginResharding([]ShardID{0}); m.Upcoming.Resharding(); {
		m.Features = m.Upcoming
		m.EndBackfill(expired, now)
	}
	if gaps := m.Upcoming.Gaps(now, false); len(m.Shards) != 1 || gaps.Types["auth"] != expired || !m.Upcoming.Features[0].Whole(now) {
		t.Errorf("%d shards have the gaps %+v", len(m.Shards), gaps)
	}
}

func TestANewShardSharesNoSlot(t *testing.T) {
	m := mapOf(6)
	m.LastShard = MaxShards - 2
	m.Found([]NodeID{1, 2, 3})
	if id := m.Founding[0].ID; id != MaxShards+1 {
		t.Errorf("it is number %d", id)
	}
}
