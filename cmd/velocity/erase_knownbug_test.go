package main

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAJoinedListWithoutAValidCellHidesTheLastCard(t *testing.T) {
	t.Parallel()
	for header, valid := range map[string]string{"ip": "192.0.2.1", "email": "ann@example.com"} {
		joined := "card\ntok_1\ntok_2" + header + "\nunknown\n"
		_, err := new(listFlags).read(strings.NewReader(joined+valid+"\n"), featurefile.Reference(), false)
		if !strings.Contains(fmt.Sprint(err), "may end in the header") {
			t.Fatalf("with a valid %s: got %v", header, err)
		}
		var broken error
		if _, err := new(listFlags).read(strings.NewReader(joined), featurefile.Reference(), false); err == nil {
			broken = fmt.Errorf("tok_2%s is erased in the place of tok_2", header)
		}
		knownbug.Shows(t, "a joined list without a valid cell goes unnoticed", broken)
	}
}
