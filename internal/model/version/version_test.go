package version

import (
	"strings"
	"testing"
)

func TestABuildSpeaksItsOwnVersionAndAtMostTheOneBefore(t *testing.T) {
	if older, own := Oldest(), Newest(); len(spoken) > 2 || int(own.Cluster-older.Cluster) != len(spoken)-1 || own.Link < older.Link {
		t.Errorf("this build speaks %+v", spoken)
	}
}

func TestOnlyTheActiveFormatsAreWritten(t *testing.T) {
	defer func(own []Formats) { spoken = own }(spoken)
	spoken = []Formats{{Cluster: 2, Release: "0.5", Run: 7}, {Cluster: 3, Release: "0.6", Run: 8}}
	for active, run := range map[Cluster]byte{2: 7, 3: 8} {
		if err := active.Check(); err != nil || active.Formats().Run != run {
			t.Errorf("under version %d, got %+v, %v", active, active.Formats(), err)
		}
	}
	if err := Cluster(4).Check(); err == nil || !strings.Contains(err.Error(), "run a later release") {
		t.Errorf("a later version gives %v", err)
	}
}

func TestTheFirstVersionIsOpenedButNotSpoken(t *testing.T) {
	if err := First.Check(); err != nil || !First.Retired() || First.Formats() != Oldest() || Oldest().Cluster.Retired() {
		t.Errorf("it has the formats %+v, and gives %v", First.Formats(), err)
	}
}
