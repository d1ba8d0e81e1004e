package source

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
)

func TestTwoBareQuotesSwallowNoIdentifiers(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		for _, text := range []string{`card|"c1|c2|c3"|`, `card,device|"c1,d1|c2",d2|`} {
			text = strings.ReplaceAll(text, "|", end)
			if _, err := ReadList(strings.NewReader(text), featurefile.Reference(), ListOptions{}); !strings.Contains(fmt.Sprint(err), "line 2 has a cell of several lines") {
				t.Errorf("%q: got %v", text, err)
			}
			if list, err := ReadList(strings.NewReader(text), featurefile.Reference(), ListOptions{OneHeader: true}); err != nil || len(list.Rows) != 1 {
				t.Errorf("%q with --one-header: got %v, %v", text, list, err)
			}
		}
	}
}
