package security

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestLimitACopyThatIsKilledBetweenItsLinesRevokesTheRest(t *testing.T) {
	dir, n1 := issued(t)
	whole, all := must.Get(os.ReadFile(filepath.Join(dir, TokensFile))), n1.Callers()
	settle(t, n1, whole[:bytes.LastIndexByte(bytes.TrimSpace(whole), '\n')+1])
	settle(t, n1, whole)
	var broken error
	if got := n1.Callers(); !slices.Equal(got, all) {
		broken = fmt.Errorf("after a second, whole copy, the callers are %v", got)
	}
	knownbug.Limit(t, "a killed copy of tokens revokes the rest", broken, "after a second, whole copy")
}

func TestKnownBugAnEmptiedNodeThatReachesNoPeerTakesARevokedToken(t *testing.T) {
	dir, n1 := issued(t)
	older := must.Get(os.ReadFile(filepath.Join(dir, TokensFile)))
	settle(t, n1, []byte("# none\n"))
	settle(t, n1, older)
	emptied := load(t, dir, "n1")
	must.Succeed(t, errors.Join(emptied.Learn(nil), emptied.Reload()))
	var broken error
	if got := emptied.Callers(); !slices.Equal(got, n1.Callers()) {
		broken = fmt.Errorf("its callers are %v", got)
	}
	knownbug.Shows(t, "an emptied node goes by an older tokens file until a peer answers", broken)
}
