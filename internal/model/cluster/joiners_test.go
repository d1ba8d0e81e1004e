package cluster

import (
	"errors"
	"slices"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/knownbug"
)

func TestANodeThatALostMapRemovedPassesForNoLostOne(t *testing.T) {
	current, lost := &Map{Version: 1, LastNode: 3, Features: &feature.Set{Version: 1}}, &Map{LastNode: 4, Removed: []string{"n4"}}
	if current.WithJoinersOf(lost).ResumeUnasked(1000 * feature.Day).NeverGave(4) {
		t.Error("its next call would have every value flagged")
	}
}

func TestOnlyIDsThatNeitherMapAccountsForStaySkipped(t *testing.T) {
	current := &Map{LastNode: 9, Nodes: []Node{{ID: 9, Name: "taken"}}, SkippedNodes: [][2]NodeID{{4, 8}}}
	lost := &Map{LastNode: 12, Nodes: []Node{{ID: 4, Name: "taken"}, {ID: 6, Name: "free"}}, SkippedNodes: [][2]NodeID{{7, 11}}}
	with := current.WithJoinersOf(lost)
	if !slices.Equal(with.SkippedNodes, [][2]NodeID{{4, 4}, {7, 8}, {10, 11}}) || len(with.Nodes) != 2 || with.Node(6) == nil {
		t.Errorf("it has %v, and skips %v", with.Nodes, with.SkippedNodes)
	}
}

func TestALostMapBringsBackARemovedNameOnlyToLeave(t *testing.T) {
	current, lost := &Map{LastNode: 4, Removed: []string{"n4"}}, &Map{LastNode: 5, Nodes: []Node{{ID: 5, Name: "n4"}}}
	if current.WithJoinersOf(lost).NodeNamed("n4").Leaving != Removing {
		t.Error("n4 is a member again")
	}
}

func TestKnownBugALostJoinerWhoseIDWasGivenAgainStaysOut(t *testing.T) {
	current, lost := &Map{LastNode: 4, Nodes: []Node{{ID: 4, Name: "later"}}}, &Map{LastNode: 4, Nodes: []Node{{ID: 4, Name: "lost"}}}
	var broken error
	if current.WithJoinersOf(lost).NodeNamed("lost") == nil {
		broken = errors.New("it can't hand its events back")
	}
	knownbug.Shows(t, "a node whose id was given again stays out", broken)
}

func seatedOnJoiners() *Map {
	return &Map{LastNode: 5, Active: version.First, Nodes: []Node{{ID: 1, Name: "n1"}}, Control: Shard{Seats: []NodeID{3, 4, 5}}}
}

func TestJoinersThatOutbidKeepAFinishedUpgrade(t *testing.T) {
	if seatedOnJoiners().WithJoinersOf(&Map{LastNode: 3, Active: version.Second}).Active != version.Second {
		t.Error("the cluster version went back")
	}
}

func TestKnownBugJoinersThatOutbidUndoARemoval(t *testing.T) {
	var broken error
	if n := seatedOnJoiners().WithJoinersOf(&Map{LastNode: 3, Removed: []string{"n1"}}).Node(1); n != nil && n.Leaving != Removing {
		broken = errors.New("n1 is a member again")
	}
	knownbug.Shows(t, "a removal in the other history is undone", broken)
}
