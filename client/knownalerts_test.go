package client

import (
	"errors"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

// The alert VelocityClientsFlagged pages on the total of flagged calls.
func TestKnownBugABadValueCountsTowardsTheAlertOnFlaggedCalls(t *testing.T) {
	var sent totals
	sent.noteReply(&Reply{Outcome: Stored, Features: []Feature{{Status: OK}, {Status: Unavailable, Reason: InvalidField}}})
	var broken error
	if sent.take().Flagged > 0 {
		broken = errors.New("a call whose only flag is invalid_field counts as flagged")
	}
	knownbug.Shows(t, "a few bad values page the operator of a healthy cluster", broken, "counts as flagged")
}
