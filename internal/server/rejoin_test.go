package server

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// rejoinThroughACutOffMember asks that one first. Its map still has the node, as number 4.
func rejoinThroughACutOffMember(t *testing.T, others ...string) error {
	t.Helper()
	cutOff := memberWith(t, mapWithNew(4), func() *cluster.Map { return nil })
	if id := must.Get(enrollNew(t.Context(), append([]string{cutOff}, others...)...)).NodeNamed("new").ID; id != 5 {
		return fmt.Errorf("the node took the id %d", id)
	}
	return nil
}

func TestARemovedNodeRejoinsThoughItsFirstMemberIsCutOff(t *testing.T) {
	t.Parallel()
	later := mapWithNew(5).Next()
	must.Succeed(t, rejoinThroughACutOffMember(t, memberWith(t, later, func() *cluster.Map { return later })))
}

func TestKnownBugARemovedNodeThatReachesOnlyCutOffMembersStaysOut(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "a removed node takes its former id from a member that is cut off", rejoinThroughACutOffMember(t), "the node took the id")
}
