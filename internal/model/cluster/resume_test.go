package cluster

import (
	"testing"

	"example.com/velocity/internal/model/feature"
)

func TestAResumeSkipsTheNumbersThatLostMapsMayHaveGiven(t *testing.T) {
	survivor := &Map{Version: 1, LastNode: 3, LastShard: 2, Features: &feature.Set{Version: 1}}
	lost, later := survivor.Resume(1000*feature.Day), survivor.Resume(1001*feature.Day)
	if lost.LastNode <= survivor.LastNode || lost.LastShard <= survivor.LastShard || later.Version <= lost.Version {
		t.Errorf("the resumes gave %+v and %+v", lost, later)
	}
}
