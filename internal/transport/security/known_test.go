package security

import (
	"bytes"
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
