package source

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
)

func TestAListKeepsUnusualKeys(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		for _, key := range []string{"account", "bob\r\nsmith", "a\rb\n\nc"} {
			text := "account" + end + end + `"` + key + `"` + end
			if list, err := ReadList(strings.NewReader(text), featurefile.Reference(), ListOptions{OneHeader: true}); err != nil || len(list.Rows) != 1 || list.Rows[0].Cells[0] != key {
				t.Errorf("%q: got %v, %v", text, list, err)
			}
			_, err := ReadList(strings.NewReader(text), featurefile.Reference(), ListOptions{})
			if strings.Contains(fmt.Sprint(err), "--one-header") != (key == "account" || hasSeveralLines(key)) {
				t.Errorf("%q without the option: got %v", text, err)
			}
		}
	}
}
