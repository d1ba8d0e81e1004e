package cluster

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestTwoResumesFromOneMapGiveNodesDifferentIDs(t *testing.T) {
	survivor := &Map{Version: 1, LastNode: 3, Features: &feature.Set{Version: 1}}
	lost, later := survivor.Resume(1000*feature.Day), survivor.Resume(1001*feature.Day)
	if lost.LastNode <= survivor.LastNode || later.Version <= lost.Version || later.LastNode == lost.LastNode {
		t.Fatalf("the resumes gave %+v and %+v", lost, later)
	}
}

func TestKnownBugTwoResumesCanStillGiveNodesOneID(t *testing.T) {
	survivor := &Map{Version: 1, LastNode: 3, Features: &feature.Set{Version: 1}}
	lost, later := survivor.Resume(1000*feature.Day), survivor.Resume(1000*feature.Day+4096*feature.Second)
	var broken error
	if later.LastNode == lost.LastNode {
		broken = fmt.Errorf("after either resume, the next node to join is number %d", later.LastNode+1)
	}
	knownbug.Shows(t, "repeated resumes use a node id twice", broken)
}
