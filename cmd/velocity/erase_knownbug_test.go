package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAJoinedListWithoutAValidCellHidesTheLastCard(t *testing.T) {
	t.Parallel()
	const joined = "card\ntok_1\ntok_2" + "ip\nunknown\n"
	_, err := new(listFlags).read(strings.NewReader(joined+"192.0.2.1\n"), featurefile.Reference(), false)
	if !strings.Contains(fmt.Sprint(err), "may end in the header") {
		t.Fatalf("with a valid address: got %v", err)
	}
	var broken error
	if _, err := new(listFlags).read(strings.NewReader(joined), featurefile.Reference(), false); err == nil {
		broken = errors.New("tok_2ip is erased in the place of tok_2")
	}
	knownbug.Shows(t, "a joined list without a valid cell goes unnoticed", broken)
}

func TestKnownBugAListIsRefusedIfATokenEndsInAFieldsName(t *testing.T) {
	t.Parallel()
	tokens := strings.Repeat("tok_1NvQx8Lk\n", 15)
	for _, list := range []string{"giftcard\n", tokens + "tok_1NvQcard\n" + tokens, "tok_1NvQCaRd\n"} {
		_, err := new(listFlags).read(strings.NewReader("card\n"+list), featurefile.Reference(), false)
		knownbug.Shows(t, "a sound list is taken for joined ones", err)
	}
}

func TestKnownBugAKeyThatIsWrittenLikeItsHeaderIsNotErased(t *testing.T) {
	t.Parallel()
	var broken error
	if list, err := new(listFlags).read(strings.NewReader("account\nann\naccount\n"), featurefile.Reference(), false); err == nil && len(list.requests) < 2 {
		broken = errors.New("only ann is erased")
	}
	knownbug.Shows(t, "a key passes for a joined list's header", broken)
}
