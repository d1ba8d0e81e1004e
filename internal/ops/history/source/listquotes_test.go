package source

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugTwoBareQuotesSwallowAListsIdentifiers(t *testing.T) {
	var broken error
	if _, err := ReadList(strings.NewReader("card\n\"c1\nc2\nc3\"\n"), featurefile.Reference(), "", false); err == nil {
		broken = errors.New("three lines pass for one identifier")
	}
	knownbug.Shows(t, "two bare quotes swallow a list's identifiers", broken)
}
