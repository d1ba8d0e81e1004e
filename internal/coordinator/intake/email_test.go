package intake

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugTheCasesOfACherokeeLetterMakeTwoEmails(t *testing.T) {
	var broken error
	if capital, small := foldUnicode("\u13a0@example.com"), foldUnicode("\uab70@example.com"); capital != small {
		broken = fmt.Errorf("they fold to %+q and %+q", capital, small)
	}
	knownbug.Shows(t, "Cherokee letters aren't case-folded", broken)
}
