package cluster

import (
	"errors"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugANodeThatALostMapRemovedPassesForALostOne(t *testing.T) {
	current, lost := &Map{Version: 1, LastNode: 3, Features: &feature.Set{Version: 1}}, &Map{LastNode: 4, Removed: []string{"n4"}}
	var broken error
	if current.WithJoinersOf(lost).ResumeUnasked(1000 * feature.Day).NeverGave(4) {
		broken = errors.New("its next call would have every value flagged")
	}
	knownbug.Shows(t, "a removed node flags a mended cluster", broken)
}

func TestKnownBugALostMapBringsBackARemovedName(t *testing.T) {
	current, lost := &Map{LastNode: 4, Removed: []string{"n4"}}, &Map{LastNode: 5, Nodes: []Node{{ID: 5, Name: "n4"}}}
	var broken error
	if current.WithJoinersOf(lost).NodeNamed("n4") != nil {
		broken = errors.New("n4 is a member again")
	}
	knownbug.Shows(t, "a lost map undoes a removal", broken)
}
