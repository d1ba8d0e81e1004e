package admin

import (
	"path"
	"slices"
	"strings"

	"example.com/velocity/internal/control"
)

// OnlyLooks reports whether a route only tells how the cluster is.
func OnlyLooks(route string) bool {
	return slices.Contains([]string{mapPath, statusPath, erasuresPath, currentPath, localStatusPath, localProofPath, localClockPath, localTicketPath}, route)
}

// IsStep reports whether nodes call a route for an action that one of them was asked for.
func IsStep(route string) bool {
	isFrequentChange := slices.ContainsFunc(control.Kinds, func(k control.Kind) bool { return k.Direct && route == changePrefix+k.Name })
	return isFrequentChange || slices.Contains([]string{
		localHurryPath, localRecomputePath, localAuditPath, localExplainPath, localIDsPath, localPastPath, localWholePath,
		localSightPath, localTopPath, localHighestPath, localInitPath,
	}, route)
}

// IsBetweenNodes reports whether a route is one that nodes call, which limit their own waits.
func IsBetweenNodes(route string) bool {
	return route == mapPath || strings.HasPrefix(route, localPrefix)
}

// IsPolled reports whether a command repeats an action until it is done.
func IsPolled(route string) bool { return route == initPath || route == hurryPath }

// ChangesNode reports whether a path names a NodeAction.
func ChangesNode(route string) bool {
	prefix, action := path.Split(route)
	_, departs := departures[NodeAction(action)]
	return prefix == nodesPath && (departs || NodeAction(action) == Join)
}
